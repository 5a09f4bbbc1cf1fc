"""docs/guides/founding.md and relay.md, with each node on a machine of its own."""

import json
from types import SimpleNamespace

from harness import ask, eventually, run
from harness.machines import Internet

PORT = 9400


def advertise(*addresses):
    return [f"--advertise={address}:{PORT}" for address in addresses]


class Founder:
    def __init__(self, lab, internet):
        self.lab = lab
        self.machine, *self.addresses = internet.machine()
        self.folder = lab.folder("founder")
        self.state = self.folder / "state"
        self.card = self.folder / "ours.card"
        made = run("authority", "init", "--state", self.state, *advertise(*self.addresses))
        self.card.write_text(made.stdout)
        self.id = made.stdout.split('"')[1]

    def start(self, file, *flags):
        self.daemon = self.lab.daemon(
            "authority", "--network", file, *flags, folder=self.folder, prefix=self.machine.prefix
        )
        eventually(lambda: "error" not in self.daemon.status(), "the authority to start")

    def vote(self, *words, status=0):
        return run("authority", "vote", "--state", self.state, *words, status=status)

    def network(self):
        return json.loads(run("network", "status", "--state", self.state, "--json").stdout)

    def relay(self, identity):
        return {relay["id"]: relay for relay in self.network()["relays"]}.get(identity, {})

    def voters(self):
        return {each["id"] for each in self.network()["authorities"] if each["voting"]}


class World:
    """Four founders, twelve relays and a site."""

    def __init__(self, lab):
        self.lab = lab
        self.internet = Internet(lab)
        self.founders = [Founder(lab, self.internet) for _ in range(4)]
        cards = [founder.card for founder in self.founders]
        made, other = (run("network", "create", *order) for order in (cards, cards[::-1]))
        assert (made.stdout, made.stderr) == (other.stdout, other.stderr)
        assert "needs 3 of 4, survives 1" in made.stderr and "test network" not in made.stderr
        self.file = lab.folder("public") / "network.toml"
        self.file.write_text(made.stdout)
        for founder in self.founders:
            founder.start(self.file)
        assert not self.founders[0].network()["usable"]
        self.relays = [self.relay() for _ in range(12)]
        eventually(lambda: self.founders[0].network()["usable"], "the network to open")
        site = lab.site({"/": b"hello"}, unix=True)
        self.address = lab.host(self, {80: site}, prefix=self.internet.machine()[0].prefix).address

    def relay(self, *flags, v6=True):
        machine, *addresses = self.internet.machine(v6=v6)
        flags = ["--network", self.file, *advertise(*addresses), "--bandwidth=10MB/s", *flags]
        daemon = self.lab.daemon("relay", *flags, prefix=machine.prefix)
        identity = eventually(lambda: daemon.status().get("id"), "the relay to start")
        return SimpleNamespace(daemon=daemon, id=identity, addresses=addresses)

    def visit(self, **versions):
        """By a newcomer, who has nothing but the file that the founders first made."""
        client = self.lab.client(self, prefix=self.internet.machine(**versions)[0].prefix)
        request = "GET / HTTP/1.0\r\n\r\n"
        words = ["connect", "--state", client.state, f"{self.address}:80"]
        assert run(*words, input=request, prefix=client.command[:2]).stdout.endswith("hello")
        client.stop()

    def carry(self, *motion):
        for founder in self.founders[:3]:
            founder.vote(*motion)
        eventually(lambda: not any(f.network()["waiting"] for f in self.founders[:3]), str(motion))


def wait_for_trouble(relay, words):
    eventually(lambda: words in ask("status", relay.daemon.state).get("trouble", ""), words)


def wait_until_well(relay):
    eventually(lambda: relay.daemon.status()["healthy"], "the relay to be well")


def test_founding_and_replacing_an_authority(lab):
    world = World(lab)
    first, second, third, leaving = world.founders
    world.visit(v6=False)
    world.visit(v4=False)
    eventually(lambda: len(first.voters()) == 4, "all to vote")
    text = run("network", "status", "--state", first.state, "--relays").stdout
    assert "now is safe" in text and "12 of 12 up" in text and world.relays[0].id in text
    assert list(first.network()["versions"].values()) == [12] and first.network()["rings"]

    leaving.daemon.kill()
    eventually(lambda: not first.network()["restart"]["safe"], "a restart to be unsafe")
    joining = Founder(lab, world.internet)
    joining.start(world.file, *advertise(*joining.addresses))
    world.carry("replace", leaving.id, joining.card)
    now = {first.id, second.id, third.id, joining.id}
    eventually(lambda: first.voters() == now, "the new authority to vote")
    assert first.network()["restart"]["safe"]

    # From here on no entry can be signed without the new one.
    second.daemon.stop()
    wait_until_well(world.relay())
    world.visit()

    # One has lost its disk while another is gone for good.
    third.daemon.stop()
    (third.state / "votes").unlink()
    third.daemon.start()
    eventually(lambda: "record of votes is lost" in (third.daemon.status().get("trouble") or ""))
    third.daemon.stop()
    run("authority", "vouch", "--state", third.state)
    assert "needs no vouching" in run("authority", "vouch", "--state", third.state, status=1).stderr
    third.daemon.start()
    wait_until_well(world.relay())


def test_rulings_on_relays(lab):
    world = World(lab)
    first, second, *_ = world.founders
    odd = world.relay()
    wait_until_well(odd)

    # Two votes of four carry nothing, even over a later entry.
    for founder in (first, second):
        assert f"bar {odd.id}" in founder.vote("bar", odd.id.upper()).stdout
    height = first.network()["height"]
    eventually(lambda: first.network()["height"] > height + 1, "two more entries")
    assert first.relay(odd.id)["up"]
    first.vote("bar", odd.id, "--withdraw")
    assert first.network()["waiting"] == []

    world.carry("bar", odd.id)
    wait_for_trouble(odd, "barred")
    assert not first.relay(odd.id)["up"] and first.network()["barred"] == [odd.id]
    assert "carried already" in first.vote("bar", odd.id, status=1).stderr
    world.carry("unbar", odd.id)
    wait_until_well(odd)

    declared = world.relay("--family", "Acme")
    wait_until_well(declared)
    world.carry("family", odd.id, "acme")
    family = eventually(lambda: first.relay(declared.id).get("family"))
    eventually(lambda: first.relay(odd.id)["family"] == family, "the family to be set")

    assert "approve at least 12" in first.vote("admit", "approved", status=1).stderr
    for relay in world.relays:
        world.carry("approve", relay.id)
    world.carry("admit", "approved")
    wait_for_trouble(odd, "only approved relays")
    world.visit()
    world.carry("approve", odd.id)
    wait_until_well(odd)

    for words in (["bar"], ["bar", "1234"], ["ban", odd.id], ["admit", "some"], ["add", "none"]):
        assert first.vote(*words, status=2).stderr.count("\n") == 1


def test_a_relay_is_told_which_port_to_open(lab):
    world = World(lab)
    closed = world.relay("--listen", f"127.0.0.1:{PORT}")
    half = world.relay(v6=False)
    wait_for_trouble(closed, f"reach {closed.addresses[0]}:{PORT}: open TCP port {PORT}")
    wait_for_trouble(half, f"reach {half.addresses[1]}:{PORT}: open TCP port {PORT}")
    listed = eventually(lambda: world.founders[0].relay(half.id))
    assert listed["addresses"] == [f"{half.addresses[0]}:{PORT}"]
    assert not world.founders[0].relay(closed.id)
