"""What a standby for many services costs while idle, and how long it takes them all over.

    python3 -m bench.standby --services 1000

$LANTERNHOUSE names the program; the default is build/lanternhouse.
"""

import json
import shutil
import time
from pathlib import Path

from tests.e2e.harness import Host, Lab, echo, eventually

from .common import parser_for, scratch_lab

IDLE_SECONDS = 90
# Time to set up every point and seat.
SETTLING_SECONDS = 20


def cpu_seconds(host: Host) -> float:
    threads = Path(f"/proc/{host.pid}/task").glob("*/schedstat")
    return sum(int(file.read_text().split()[0]) for file in threads) / 1e9


def measure(lab: Lab, count: int) -> dict[str, float]:
    network, site = lab.network(authorities=1), {80: lab.backend(echo)}
    first = lab.host_many(network, {f"s{number}": site for number in range(count)})
    eventually(lambda: len(first.lines()) == count)
    folder = lab.folder("standby")
    shutil.copytree(first.state / "keys", folder / "state/keys")
    words = ["serve", "--network", network.file, "--config", first.state.parent / "host.toml"]
    standby = lab.own(Host(folder, [*words, "--standby"]))
    while not standby.status().get("healthy"):
        time.sleep(2)
    time.sleep(SETTLING_SECONDS)

    hosts = {"first_host_cores": first, "standby_cores": standby}
    before = {name: cpu_seconds(host) for name, host in hosts.items()}
    time.sleep(IDLE_SECONDS)
    figures = {name: (cpu_seconds(it) - before[name]) / IDLE_SECONDS for name, it in hosts.items()}
    figures["false_take_overs"] = len(standby.lines())
    killed = time.monotonic()
    first.kill()
    eventually(lambda: len(standby.lines()) == count)
    return {**figures, "seconds_to_take_over": time.monotonic() - killed}


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--services", type=int, default=1000)
    count = parser.parse_args().services
    with scratch_lab() as lab:
        figures = {name: round(value, 4) for name, value in measure(lab, count).items()}
    print(json.dumps({"services": count, **figures}))


if __name__ == "__main__":
    main()
