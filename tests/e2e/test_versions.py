"""What a node says when it meets another version of the protocol."""

from harness import Backend, eventually


def test_a_node_says_that_its_network_hangs_up(lab):
    def answer(stream):
        stream.recv(4096)

    said = "something on the way may cut the connection, or they may be full"
    network = lab.network()
    authorities = network.authorities()
    network.kill(*authorities)
    for authority in authorities:
        lab.callback(Backend(answer, authority.port).stop)
    client = lab.client(network, wait=False)
    eventually(lambda: said in client.log.read_text())
    assert said in str(client.status())
    relay = lab.daemon("relay", "--network", network.file, "--listen", f"127.0.0.1:{lab.port()}")
    eventually(lambda: said in str(relay.status()))
