"""Linux sends no notice of the IPv4 routes that go with their interface."""

from harness import eventually
from harness.machines import Machine


def add_line(here, laptop, number):
    here.shell(
        f"ip link add to{number} type veth peer name line{number} netns {laptop.path}",
        f"ip address add 10.{number}.0.1/24 dev to{number}",
        f"ip link set to{number} up",
    )
    laptop.shell(
        f"echo 1 > /proc/sys/net/ipv6/conf/line{number}/disable_ipv6",
        f"ip address add 10.{number}.0.2/24 dev line{number}",
        f"ip link set line{number} up",
        f"ip route add default via 10.{number}.0.1 metric {number}",
    )


def test_a_client_dials_its_guards_by_its_second_line_once_its_first_is_down(lab):
    here, laptop = Machine(lab), Machine(lab)
    # With no loopback of its own, the laptop reaches the network's 127.0.0.1 over its lines.
    laptop.shell("ip -4 address flush dev lo")
    for machine in (here, laptop):
        machine.shell("echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet")
    for number in (1, 2):
        add_line(here, laptop, number)
    lab.enter_context(here.entered())
    network = lab.network(relays=12, authorities=1)
    flags = ["--network", network.file, "--socks", "off", "--http", "off"]
    client = lab.daemon("client", *flags, prefix=laptop.prefix)
    eventually(lambda: "ready" in client.lines(), "the client to be ready")
    assert network.neighbours("10.1.0.2", laptop.prefix)
    laptop.shell("ip link set line1 down")
    eventually(lambda: network.neighbours("10.2.0.2", laptop.prefix), "a new link", 0.5)
