"""Runs a scenario on real processes, and reports on its event log. See rig/README.md."""

import argparse
import asyncio
import json
import math
import os
import resource
import shutil
import signal
import sys
import tempfile
import time
from ipaddress import IPv4Address
from pathlib import Path

from . import BUILD, SWITCH, Refused, local, remote, tor, yardstick
from .checks.events import of_kind, read_log
from .log import FILE
from .namespaces import isolate
from .plan import Plan
from .report import check_goals, make_report, print_report
from .report.blame import table_of
from .run import Run, fit_clock
from .scenario import Scenario, Table, read_table
from .script import ON_MACHINES, Script
from .software import Lanternhouse, Software
from .storm import check_order

PROGRAMS = "lanternhouse", "tools/crowd", "tools/flood"


def run_here(options: argparse.Namespace) -> bool:
    table, plan, script = _read(options)
    if options.folder and (options.folder / "logs").exists():
        raise Refused(f"{options.folder} holds a run already")
    if os.geteuid() != 0:
        raise Refused("making namespaces needs root")
    _require(SWITCH.parent, SWITCH.name)
    if options.tor:
        tor.prepare(plan)
    else:
        _require(options.programs, *PROGRAMS)
    isolate()
    folder = options.folder or Path(tempfile.mkdtemp(prefix="rig-"))
    software = tor.Tor() if options.tor else Lanternhouse(_copy(options.programs), options.seed)
    earliest = math.ceil(time.time()) + plan.scenario.warm_up_s
    run = _make_run(options, table, plan, script, software, folder, earliest)
    print(f"Time 0 is in {-run.now():.0f} s. The logs go to {folder}", file=sys.stderr)
    asyncio.run(local.play(run))
    run.log.compress()
    report = make_report(read_log([folder]))
    (folder / "report.json").write_text(json.dumps(report) + "\n")
    return print_report(report, options.brief)


def run_machine(options: argparse.Namespace) -> bool:
    table, plan, script = _read(options, [str(address) for address in options.addresses])
    if public := [address for address in options.addresses if not address.is_private]:
        raise Refused(f"{public[0]} is public, and this is for test networks")
    if not 0 <= options.number < len(plan.machines):
        raise Refused("--number must be a place in the list of addresses, from 0")
    if any(step.fault.aim or step.kind in ("storm", "line") for step in script.steps):
        raise Refused("a storm, an aimed fault or a change of lines needs one machine")
    if options.begin < time.time() and not (options.folder / FILE).exists():
        raise Refused("--begin must lie ahead")
    _require(options.programs, *PROGRAMS)
    software = Lanternhouse(options.programs.resolve(), options.begin)
    run = _make_run(options, table, plan, script, software, options.folder, options.begin)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    asyncio.run(remote.play(run, options.number, options.state.resolve()))
    run.log.compress()
    return True


def await_log(options: argparse.Namespace) -> bool:
    """A machine packs its log last of all, and renames it into place."""
    packed = options.folder / f"{FILE}.xz"
    deadline = time.monotonic() + options.wait
    while not packed.exists() and time.monotonic() < deadline:
        time.sleep(0.5)
    complete = packed.exists() and bool(of_kind(read_log([packed]), "finish"))
    print("complete" if complete else "incomplete")
    return complete


def list_faults(options: argparse.Namespace) -> bool:
    _, plan, script = _read(options)
    origin, _ = fit_clock(plan.scenario, options.begin)
    print(json.dumps({"machines": len(plan.machines), "time_0": origin}))
    for step in script.steps:
        if step.kind in ON_MACHINES:
            print(json.dumps(step.describe()))
    return True


def report_on(options: argparse.Namespace) -> bool:
    report = make_report(read_log(options.logs))
    if options.plot:
        # Only here, since machines need not have the plotting library.
        from .report.plot import draw

        draw(report, options.plot)
    return print_report(report, options.brief)


def print_blame(options: argparse.Namespace) -> bool:
    print(*table_of(json.loads(options.report.read_text())["blame"]), sep="\n")
    return True


def _read(options: argparse.Namespace, addresses: list[str] = []) -> tuple[Table, Plan, Script]:
    table = read_table(options.scenario, options.set)
    plan = Plan(Scenario.of(table), addresses)
    check_goals(plan.scenario)
    check_order(plan.scenario)
    return table, plan, Script(plan, options.seed)


def _require(folder: Path, *programs: str) -> None:
    for program in programs:
        if not (folder / program).exists():
            raise Refused(f"{folder / program} is missing: rig/README.md says what to build")


def _copy(programs: Path) -> Path:
    """So that a build during the run changes nothing."""
    (copies := local.HOME / "programs").joinpath("tools").mkdir(parents=True)
    for program in PROGRAMS:
        shutil.copy(programs / program, copies / program)
    return copies


def _make_run(
    options: argparse.Namespace,
    table: Table,
    plan: Plan,
    script: Script,
    software: Software,
    folder: Path,
    earliest: int,
) -> Run:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    name = Path(options.scenario).name.replace(".toml", "")
    clock = *fit_clock(plan.scenario, earliest), plan.scenario.duration_s
    return Run(name, table, plan, script, options.seed, software, folder.resolve(), *clock)


def _parse() -> argparse.Namespace:
    played = argparse.ArgumentParser(add_help=False)
    add = played.add_argument
    add("scenario", metavar="SCENARIO[:CASE]", help="a file, or a name in scenarios/")
    add("--seed", type=int, default=1, help="fixes the faults and the lost packets")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="changes the scenario")
    add("--programs", type=Path, default=BUILD, metavar="FOLDER", help="the build under test")
    reported = argparse.ArgumentParser(add_help=False)
    reported.add_argument("--brief", action="store_true", help="leave the slices out")
    begun = argparse.ArgumentParser(add_help=False)
    begun.add_argument("--begin", type=int, required=True, help="time 0, in seconds since 1970")

    example = "Example: scripts/rig run calm --set congestion=bbr --set traffic.visits.rate=50"
    parser = argparse.ArgumentParser("scripts/rig", description=__doc__, epilog=example)
    commands = parser.add_subparsers(required=True)

    def command(name: str, action: object, text: str, *parents: argparse.ArgumentParser) -> None:
        commands.add_parser(name, parents=parents, help=text, description=text)
        commands.choices[name].set_defaults(action=action)

    command("run", run_here, "run a scenario in namespaces here, as root", played, reported)
    command("machine", run_machine, "run one real machine's share", played, begun)
    command("done", await_log, "say whether one real machine's log is complete")
    command("faults", list_faults, "list the faults that real machines leave to you", played, begun)
    command("report", report_on, "judge event logs as one", reported)
    command("blame", print_blame, "print a report's failed and slow visits by position")
    command("yardstick", None, "run the yardstick, with our adapter and our further scenarios")
    command("table", None, "measure every line of the table in docs/performance.md")
    add = commands.choices["run"].add_argument
    add("--folder", type=Path, help="for the event log, the nodes' logs and report.json")
    add("--tor", action="store_true", help="run Tor in place of Lanternhouse")
    add = commands.choices["machine"].add_argument
    add("addresses", nargs="+", type=IPv4Address, help="every machine's, in the scenario's order")
    add("--number", type=int, required=True, help="this machine's place in that list, from 0")
    add("--folder", type=Path, required=True, help="for the event log and the nodes' logs")
    add("--state", type=Path, required=True, help="for the nodes' state folders")
    add = commands.choices["done"].add_argument
    add("folder", type=Path, help="that machine's --folder")
    add("--wait", type=float, default=0, metavar="SECONDS", help="how long to wait for it")
    add = commands.choices["report"].add_argument
    add("logs", nargs="+", type=Path, help="files, or folders that hold them at any depth")
    add("--plot", type=Path, metavar="PNG", help="also draw it, with python3-matplotlib")
    commands.choices["blame"].add_argument("report", type=Path, help="a file with a report")
    return parser.parse_args()


def main() -> int:
    try:
        if sys.argv[1:2] in (["yardstick"], ["table"]):
            return yardstick.run(sys.argv.pop(1))
        options = _parse()
        return 0 if options.action(options) else 1
    except Refused as refusal:
        print(f"rig: {refusal}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
