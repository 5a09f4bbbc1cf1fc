"""Adds the state that build/lanternhouse stores to releases/, for test_releases.py. Needs root."""

import tempfile
from pathlib import Path

from harness import Lab, eventually, run
from harness.release import SOURCES, Release


def record(lab: Lab, archive: Path) -> None:
    release = Release(lab)
    release.up()
    vault, keys = lab.folder("vault"), release.folder / "host/state/keys"
    keys.mkdir(parents=True)
    for folder in (keys, keys.parent):
        folder.chmod(0o700)
    run("service", "key", "private", "--state", vault)
    signing = ["--network", release.network.file, "--for", "2d", "--out", keys / "private.signing"]
    run("service", "sign", "private", "--state", vault, *signing)

    host, client = release.host(), release.client()
    addresses = {name: host.address_of(name) for name in ("open", "private")}
    key = run("client", "key", addresses["private"], "--state", client.state).stdout.strip()
    run("service", "allow", "private", "alice", key, "--state", host.state)
    other = run("client", "key", addresses["private"], "--state", lab.folder("bob")).stdout.strip()
    run("service", "allow", "private", "bob", other, "--state", host.state)
    run("service", "revoke", "private", "bob", "--state", host.state)
    client.wait_until_ready()
    eventually(lambda: all(len(s["acknowledged_by"]) == 6 for s in host.status()["services"]))
    eventually((host.state / "points/open").exists)
    guards = {role: sorted(release.guards(role)) for role in SOURCES}
    host.kill()

    authority, relays = release.network.authorities()[0], release.network.relays()
    run("authority", "vote", "bar", relays[0].id, "--state", authority.state)
    release.facts = {
        "addresses": addresses,
        "digests": {name: client.ask("fetch", to)["digest"] for name, to in addresses.items()},
        "guards": guards,
        "motion": f"bar {relays[0].id}",
        "descriptors": {relay.name: relay.status()["directory"]["descriptors"] for relay in relays},
    }
    client.stop()
    release.network.down()
    release.pack(archive)


if __name__ == "__main__":
    version = run("--version").stdout.split()[-1]
    with tempfile.TemporaryDirectory() as root, Lab(Path(root)) as made:
        record(made, Path(__file__).parent / "releases" / f"{version}.tar.xz")
