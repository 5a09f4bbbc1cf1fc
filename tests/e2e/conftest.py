"""Fixtures. $LANTERNHOUSE names the binary under test; the default is build/lanternhouse.

    def test_page(lab, network, client):
        host = lab.host(network, {80: lab.site({"/": b"hello"})})
        assert client.get(host.address) == b"hello"

`network` and `client` are shared between tests. A test that harms either makes its own, with
`lab.network()` or `lab.client(network)`.
"""

import json
import os
import signal
import threading
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Lab  # noqa: E402


def pytest_collection_modifyitems(items):
    """Start the longest first, so that none is left running alone at the end."""
    seconds = json.loads(Path(__file__).with_name("longest.json").read_text())
    items.sort(key=lambda item: -seconds.get(item.name, 0))


@pytest.fixture(scope="session", autouse=True)
def surroundings(tmp_path_factory):
    """Keep the user's own folders out of reach, and clean up on SIGTERM as on Ctrl-C."""
    for variable in ("XDG_STATE_HOME", "XDG_CONFIG_HOME"):
        os.environ[variable] = str(tmp_path_factory.mktemp("xdg"))
    # Measuring would take the tests' cores, and change weights under the longer ones.
    os.environ.setdefault("LANTERNHOUSE_MEASURE", "0")
    # Now and then a parallel worker is started on another thread, which may set no handler.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path) as made:
        yield made


@pytest.fixture(scope="session")
def shared_lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("shared")) as made:
        yield made


@pytest.fixture(scope="session")
def network(shared_lab):
    return shared_lab.network(relays=24)


@pytest.fixture(scope="session")
def client(shared_lab, network):
    return shared_lab.client(network)
