"""A node learns from the kernel that its machine has another address."""

from harness import echo, eventually, read_exactly

from guard.test_pins import World


def echoes(stream):
    stream.sendall(b"ping")
    return read_exactly(stream, 4) == b"ping"


def own_ends(machine):
    lines = machine.output("ss", "-tnH", "state", "established", "not", "dst", "127.0.0.0/8")
    return {line.split()[2] for line in lines.splitlines()}


def roam(machine, ip, daemon, stream):
    net = ip.rpartition(".")[0]
    pins, links = (daemon.state / "guards").read_bytes(), own_ends(machine)

    def await_links_from(address):
        eventually(
            lambda: {end.partition(":")[0] for end in own_ends(machine)} == {address},
            f"links from {address} alone",
        )
        assert echoes(stream)

    machine.shell(f"ip address add {net}.3/24 dev eth0", "ip route add 12.0.0.0/8 dev eth0")
    assert all(echoes(stream) for _ in range(200))
    assert links & own_ends(machine), "the way to its guards is as it was"

    # The old address still works, so no silence can tell the node of this change.
    machine.shell(f"ip route replace default via {net}.1 src {net}.3")
    await_links_from(f"{net}.3")

    machine.shell("ip address flush dev eth0")
    machine.shell(f"ip address add {net}.4/24 dev eth0", f"ip route add default via {net}.1")
    await_links_from(f"{net}.4")
    assert (daemon.state / "guards").read_bytes() == pins


def test_a_stream_follows_both_ends_to_new_addresses_with_no_command_and_no_new_guard(lab):
    world = World(lab)
    (office, office_ip, _), (laptop, laptop_ip, _) = (
        world.internet.machine(v6=False) for _ in range(2)
    )
    host = lab.host(world.network, {7: lab.backend(echo, unix=True)}, prefix=office.prefix)
    client = lab.client(world.network, prefix=laptop.prefix)
    with laptop.entered():
        stream = lab.enter_context(client.connect(host.address, 7))
    assert echoes(stream)
    roam(laptop, laptop_ip, client, stream)
    roam(office, office_ip, host, stream)
