"""A relay behind a router whose public address changes."""

from harness import eventually, run
from harness.founded import Founded, Place
from harness.machines import Internet

PORT = 9400


class Home:
    """A network, and a machine whose router shows it at one address and forwards its port."""

    def __init__(self, lab, has_v6):
        self.internet = Internet(lab)
        machine, v4, v6 = self.internet.machine()
        # IPv6 comes first, so a relay that has both would not be seen by IPv4 unless it chose to.
        flags = [f"--advertise={ip}:{PORT}" for ip in (v6, v4)]
        places = [Place(flags, {"prefix": machine.prefix})]
        for _ in range(12):
            machine, v4, _ = self.internet.machine()
            places.append(Place([f"--advertise={v4}:{PORT}"], {"prefix": machine.prefix}))
        self.network = Founded(lab, places[0], places[1:])
        self.machine, self.inside, self.v6 = self.internet.machine(v6=has_v6)

    def move_to(self, ip):
        """As on a real line, the connections from the old address fall silent."""
        ours = f"ip saddr {self.inside}"
        rules = f"""flush ruleset
            table ip home {{
              chain in {{ type nat hook prerouting priority 0; ip daddr {ip} dnat {self.inside}; }}
              chain out {{ type nat hook postrouting priority 100; {ours} snat {ip}; }}
              chain old {{
                type filter hook forward priority 0
                ct status snat ct reply ip daddr != {ip} drop
                ct status dnat ct original ip daddr != {ip} drop
              }}
            }}"""
        self.internet.router.shell(f"echo '{rules}' | nft -f -")

    def start_relay(self, *addresses):
        flags = [f"--advertise={address}:{PORT}" for address in addresses]
        return self.network.start_relay(Place(flags, {"prefix": self.machine.prefix}))

    def await_listing(self, relay, *addresses):
        wanted = [f"{address}:{PORT}" for address in addresses]
        eventually(lambda: (self.network.listing(relay) or {}).get("addresses") == wanted, wanted)
        eventually(lambda: relay.status()["healthy"])
        assert relay.status()["advertises"] == wanted


def test_a_relay_learns_its_address_and_follows_it(lab):
    home = Home(lab, has_v6=True)
    home.move_to("12.1.0.1")
    relay = home.start_relay(home.v6, "0.0.0.0")
    home.await_listing(relay, "12.1.0.1", home.v6)
    home.move_to("12.2.0.1")
    home.await_listing(relay, "12.2.0.1", home.v6)

    relay.stop()
    home.move_to("12.3.0.1")
    relay.start()
    home.await_listing(relay, "12.3.0.1", home.v6)


def test_a_relay_with_a_fixed_address_keeps_it_and_says_where_it_is_seen(lab):
    home = Home(lab, has_v6=False)
    home.move_to("12.1.0.1")
    relay = home.start_relay("12.1.0.1")
    home.await_listing(relay, "12.1.0.1")
    home.move_to("12.2.0.1")
    eventually(lambda: f"see this relay at 12.2.0.1:{PORT}" in relay.status().get("trouble", ""))
    assert relay.status()["advertises"] == [f"12.1.0.1:{PORT}"]


def test_only_the_version_that_every_relay_has_can_be_learned(lab, network):
    flags = ["--network", network.file, "--state", lab.folder("relay"), "--advertise=127.0.0.1:9"]
    assert "only its IPv4" in run("relay", *flags, "--advertise=[::]:9", status=2).stderr
