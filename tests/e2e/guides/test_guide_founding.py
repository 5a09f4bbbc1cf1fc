"""docs/guides/founding.md and relay.md, with each node on a machine of its own."""

import json
import shlex
import shutil

from harness import eventually, run
from harness.guides import Guide
from harness.machines import Internet

PORT = 9400
# The blocks of "Ruling on relays".
BAR, FAMILY, APPROVE, ADMIT = range(4)


class Operator:
    """Follows a guide on a new machine."""

    def __init__(self, lab, internet, role, page, **versions):
        self.lab = lab
        self.machine, *self.addresses = internet.machine(**versions)
        self.folder = lab.folder(role)
        self.state = self.folder / "state"
        self.state.mkdir()
        (self.folder / "lanternhouse").mkdir()
        (self.folder / "lanternhouse" / role).symlink_to(self.state)
        self.page = page

    def guide(self, **words):
        own = dict(zip(["192.0.2.1", "[2001:db8::1]"], self.addresses))
        guide = Guide(self.page, self.folder, own | words)
        guide.env["XDG_STATE_HOME"] = str(self.folder)
        return guide

    def follow(self, section, skip=0, **words):
        guide = self.guide(**{name.replace("_", "-"): word for name, word in words.items()})
        for _ in range(skip):
            guide.take(section)
        return guide.run(section)

    def start(self, line, *flags):
        prefix = [*self.machine.prefix, "env", "-C", self.folder]
        words = [*shlex.split(line)[1:], *flags]
        self.daemon = self.lab.daemon(*words, folder=self.folder, prefix=prefix)
        self.id = eventually(lambda: self.daemon.status().get("id"), "the daemon to start")

    def wait_for_trouble(self, words):
        eventually(lambda: words in (self.daemon.status().get("trouble") or ""), words)

    def wait_until_well(self):
        eventually(lambda: self.daemon.status()["healthy"], "the daemon to be well")


class Founder(Operator):
    def __init__(self, lab, internet):
        super().__init__(lab, internet, "authority", "founding.md")
        self.follow("Keys")
        self.card = self.folder / "ours.card"

    def found(self, cards):
        (self.folder / "cards").mkdir()
        for number, card in enumerate(cards):
            shutil.copy(card, self.folder / f"cards/{number}.card")
        guide = self.guide()
        guide.run("The network file")
        self.start(guide.take("The network file"))
        return (self.folder / "network.toml").read_text()

    def vote(self, *words, status=0):
        return run("authority", "vote", "--state", self.state, *words, status=status)

    def network(self):
        return json.loads(run("network", "status", "--state", self.state, "--json").stdout)

    def relay(self, identity):
        return {relay["id"]: relay for relay in self.network()["relays"]}.get(identity, {})

    def voters(self):
        return {each["id"] for each in self.network()["authorities"] if each["voting"]}

    def assert_restart_is_safe(self):
        """The others' word that they hear a voter comes after its own, which may be redialling."""
        eventually(lambda: self.network()["restart"]["safe"], "the others' word", 8)


class World:
    """Four founders, sixteen relays and a site."""

    def __init__(self, lab):
        self.lab = lab
        self.internet = Internet(lab)
        self.founders = [Founder(lab, self.internet) for _ in range(4)]
        cards = [founder.card for founder in self.founders]
        files = {each.found(cards[n:] + cards[:n]) for n, each in enumerate(self.founders)}
        assert len(files) == 1 and "private_addresses = true" not in files.pop()
        self.file = self.founders[0].folder / "network.toml"
        assert not self.founders[0].network()["usable"]
        self.relays = [self.relay() for _ in range(16)]
        eventually(lambda: self.founders[0].network()["usable"], "the network to open")
        site = lab.site({"/": b"hello"}, unix=True)
        self.address = lab.host(self, {80: site}, prefix=self.internet.machine()[0].prefix).address

    def relay(self, *flags, family=None, **versions):
        relay = Operator(self.lab, self.internet, "relay", "relay.md", **versions)
        shutil.copy(self.file, relay.folder)
        guide = relay.guide(**{"a long secret phrase": family or relay.folder.name})
        guide.write("Starting it")
        relay.start(guide.take("Starting it"), *flags)
        return relay

    def visit(self, **versions):
        """By a newcomer, who has nothing but the file that the founders first made."""
        client = self.lab.client(self, prefix=self.internet.machine(**versions)[0].prefix)
        request = "GET / HTTP/1.0\r\n\r\n"
        words = ["connect", "--state", client.state, f"{self.address}:80"]
        assert run(*words, input=request, prefix=client.command[:2]).stdout.endswith("hello")
        client.stop()

    def carry(self, vote):
        for founder in self.founders[:3]:
            vote(founder)
        eventually(lambda: not any(f.network()["waiting"] for f in self.founders[:3]), "the vote")

    def rule(self, block, relay):
        words = {"RELAY_ID": relay.id, "NAME": "acme"}
        self.carry(lambda founder: founder.follow("Ruling on relays", block, **words))


def test_founding_and_replacing_an_authority(lab):
    world = World(lab)
    first, second, third, leaving = world.founders
    world.visit(v6=False)
    world.visit(v4=False)
    eventually(lambda: len(first.voters()) == 4, "all to vote")
    first.assert_restart_is_safe()
    text = first.follow("Watching it")
    assert "now is safe" in text and "16 of 16 up" in text and "needs 3 of 4" in text
    assert world.relays[0].id in run("network", "status", "--state", first.state, "--relays").stdout
    assert "healthy: yes" in world.relays[0].follow("Checking it")
    assert list(first.network()["versions"].values()) == [16] and first.network()["rings"]

    leaving.daemon.kill()
    eventually(lambda: not first.network()["restart"]["safe"], "a restart to be unsafe")
    joining = Founder(lab, world.internet)
    shutil.copy(world.file, joining.folder)
    joining.start(joining.guide().take("Replacing an authority"))
    words = {"OLD_ID": leaving.id, "new.card": joining.card}
    world.carry(lambda founder: founder.follow("Replacing an authority", 1, **words))
    now = {first.id, second.id, third.id, joining.id}
    eventually(lambda: first.voters() == now, "the new authority to vote")
    first.assert_restart_is_safe()

    # From here on no entry can be signed without the new one.
    second.daemon.stop()
    world.relay().wait_until_well()
    world.visit()

    # One has lost its disk while another is gone for good.
    third.daemon.stop()
    (third.state / "votes").unlink()
    third.daemon.start()
    third.wait_for_trouble("record of votes is lost")
    file = third.folder / "recovery.bin"
    draft = ["recovery", "draft", "--state", third.state, file]
    eventually(lambda: run(*draft, status=None).returncode == 0, "the relays to be heard")
    for founder in (third, first, joining):
        founder.follow("When the roster stops", 1, **{"recovery.bin": file})
    world.relay().wait_until_well()


def test_rulings_on_relays(lab):
    world = World(lab)
    first, second, *_ = world.founders
    odd = world.relay()
    odd.wait_until_well()
    waiting = "used as: a middle only, awaiting approval"
    eventually(lambda: waiting in odd.follow("Checking it"), waiting)
    assert odd.id in odd.follow("Checking it", 1)
    odd.follow("Changing its limits")
    eventually(lambda: first.relay(odd.id).get("declared") == 5000, "its new bandwidth")

    # Two votes of four carry nothing, even over a later entry.
    for founder in (first, second):
        assert f"bar {odd.id}" in founder.vote("bar", odd.id.upper()).stdout
    height = first.network()["height"]
    eventually(lambda: first.network()["height"] > height + 1, "two more entries")
    assert first.relay(odd.id)["up"]
    first.vote("bar", odd.id, "--withdraw")
    assert first.network()["waiting"] == []

    world.rule(BAR, odd)
    odd.wait_for_trouble("barred")
    assert not first.relay(odd.id)["up"] and first.network()["barred"] == [odd.id]
    assert "carried already" in first.vote("bar", odd.id, status=1).stderr
    world.carry(lambda founder: founder.vote("unbar", odd.id))
    odd.wait_until_well()

    declared = world.relay(family="Acme")
    declared.wait_until_well()
    world.rule(FAMILY, odd)
    family = eventually(lambda: first.relay(declared.id).get("family"))
    eventually(lambda: first.relay(odd.id)["family"] == family, "the family to be set")

    assert "approve at least 16" in first.vote("admit", "approved", status=1).stderr
    for relay in world.relays:
        world.rule(APPROVE, relay)
    world.rule(ADMIT, odd)
    odd.wait_for_trouble("only approved relays")
    world.visit()
    world.rule(APPROVE, odd)
    odd.wait_until_well()

    for words in (["bar"], ["bar", "1234"], ["ban", odd.id], ["admit", "some"], ["add", "none"]):
        assert first.vote(*words, status=2).stderr.count("\n") == 1


def test_a_relay_is_told_which_port_to_open(lab):
    world = World(lab)
    closed = world.relay("--listen", f"127.0.0.1:{PORT}")
    half = world.relay(v6=False)
    closed.wait_for_trouble(f"reach {closed.addresses[0]}:{PORT}: open TCP port {PORT}")
    half.wait_for_trouble(f"reach {half.addresses[1]}:{PORT}: open TCP port {PORT}")
    listed = eventually(lambda: world.founders[0].relay(half.id))
    assert listed["addresses"] == [f"{half.addresses[0]}:{PORT}"]
    assert not world.founders[0].relay(closed.id)


def test_a_newcomer_joins_through_a_founder_that_has_retired(lab):
    network = lab.network(relays=12, authorities=1)
    (old,) = network.authorities()
    folder = lab.folder("new")
    address = ["--advertise", f"127.0.0.1:{lab.port()}"]
    card = folder / "card"
    card.write_text(run("authority", "init", "--state", folder / "state", *address).stdout)
    new = lab.daemon("authority", "--network", network.file, *address, folder=folder)
    run("authority", "vote", "--state", old.state, "replace", old.id, card)
    eventually(lambda: new.status().get("healthy"), "the new authority to take over")
    assert "does not name this authority" in old.status()["trouble"]
    (relay,) = network.add(1)
    eventually(lambda: relay.status()["listed"], "a new relay to be listed")
    host = lab.host(network, {80: lab.site({"/": b"hello"})})
    assert lab.client(network).get(host.address) == b"hello"
