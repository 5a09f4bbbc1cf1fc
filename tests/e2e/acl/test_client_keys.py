"""`client key`, and services that admit any key."""

import json

import pytest
from harness import Host, SocksError, echo, read_exactly, run
from guard.test_anonymity import address_forms, files_holding

KEY_MISSING = 0xF4


def key(state, address, *flags, **options):
    return run("client", "key", "--state", state, address, *flags, **options).stdout.strip()


def test_a_service_is_told_whichever_key_its_visitor_has_now(lab, network):
    config = lab.folder("host") / "host.toml"
    port = f'{{ backend = "{lab.backend(echo).target}", client-header = true }}'
    config.write_text(f'[[service]]\nname = "default"\nany-key = true\nports = {{ 7 = {port} }}')
    host = lab.own(Host(config.parent, ["serve", "--network", network.file, "--config", config]))
    address, client = host.address, lab.client(network, "--extended-errors")

    def seen():
        with client.connect(address, 7) as stream:
            return read_exactly(stream, 81).decode().split()[1]

    def assert_keyless():
        with pytest.raises(SocksError) as failure:
            seen()
        assert failure.value.code == KEY_MISSING

    assert_keyless()
    held = key(client.state, address, "--ephemeral")
    assert seen() == held == key(client.state, address)
    assert not list(client.state.glob("keys/*"))
    key(client.state, address, "--forget")
    assert_keyless()

    elsewhere, file = lab.folder("elsewhere"), lab.folder("stick") / "exported"
    made = key(elsewhere, address)
    assert key(elsewhere, address, "--export", file) == made
    assert key(client.state, address, "--import", file) == made
    assert seen() == made
    assert key(client.state, address, "--ephemeral") == seen() != made
    assert "is ephemeral" in run("client", "key", "--state", client.state, address).stderr
    assert "stored one is in use" in key(client.state, address, "--forget")
    assert seen() == made
    client.stop()
    assert files_holding(address_forms(address), client.state) == []
    names = [{file.name for file in each.glob("keys/*")} for each in (client.state, elsewhere)]
    assert names[0] & names[1] == {"salt"} and address[:16] not in str(names)
    client.start()
    client.wait_until_ready()
    assert seen() == made

    refused = run("service", "allow", "--state", host.state, "default", "ann", made, status=2)
    assert "open to all" in refused.stderr


def test_a_key_is_never_replaced_or_stored_unasked(lab):
    address = run("service", "key", "x", "--state", lab.folder("vault")).stdout.strip()
    one, other, file = lab.folder("one"), lab.folder("other"), lab.folder("stick") / "exported"
    key(one, address, "--export", file, status=1)
    key(one, address, "--ephemeral", status=1)
    assert not list(one.iterdir())
    first, second = key(one, address), key(other, address)
    assert json.loads(key(one, address, "--export", file, "--json")) == {"key": first}
    key(other, address, "--export", file, status=2)
    key(other, address, "--import", file, status=1)
    key(other, address, "--import", file, "--forget", status=2)
    assert key(other, address) == second
    assert key(other, address, "--forget") == "The key is forgotten."
    assert key(other, address, "--forget") == "There was no key to forget."
    assert key(other, address, "--import", file) == first
