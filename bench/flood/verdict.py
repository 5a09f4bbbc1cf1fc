"""What a case's result comes to: one line of figures, and every goal that it missed."""

from collections.abc import Iterator

from cases import Case, Result

BUSY = "socks_error_0xf8"
NORMAL_MARGIN = 1.15
LEVEL_MARGIN_MIB = 1


def line(name: str, case: Case, result: Result) -> str:
    visits = result.get("crowd", result["honest"])
    words = [f"ok {visits.get('ok', 0)}/{_count(visits)}", "/".join(map(str, visits["s"])) + "s"]
    if case.crowd:
        words.append(f"{result['late_rate']}/s")
    if flood := result.get("flood"):
        words.append(f"{flood['sent']}={flood.get('served', 0)}+{flood.get('busy', 0)}")
        words.append(f"again {sum(flood['repeated'].values())} max {flood['longest_s']}s")
        if case.fivefold:
            words.append(f"{flood['rate']}/s on {flood['capacity']}/s")
        if case.solvers:
            words.append(f"paid {flood.get('paid', 0) // case.seconds}/s e{flood['effort']}")
    words.append(f"cpu {result['cores']['host']} resumed {result['resumed']}")
    words.append(f"{max(result['host_mib'])}MiB")
    missed = ", ".join(misses(case, result))
    return f"{name}: {' '.join(words)}" + (f" MISSED: {missed}" if missed else "")


def misses(case: Case, result: Result) -> Iterator[str]:
    yield from _crowd_misses(case, result) if case.crowd else _flood_misses(case, result)
    if any(set(result[key]) != {"ok"} for key in ("streams", "cut_streams")):
        yield "streams"
    if result["resumed"] < _count(result["cut_streams"]):
        yield "resuming"
    # A relay that is killed may be the host's guard, and then a stored standby gets a link.
    new_link = result["host_links"][0] != result["host_links"][1] and not case.lose_point
    if not result["same_guards"] or new_link:
        yield "guards"
    if _p(result["after_10_s"], 95) > NORMAL_MARGIN * _p(result["before"], 95):
        yield "recovery"
    if case.levels:
        memory = result["host_mib"]
        last = len(memory) * 2 // 3
        if max(memory[last:]) > max(memory[:last]) + LEVEL_MARGIN_MIB:
            yield "level memory"


def _crowd_misses(case: Case, result: Result) -> Iterator[str]:
    crowd = result["crowd"]
    if case.seconds < 60 and result["late_rate"] < 0.95 * case.crowd:
        yield "keeping up"
    if result["joined"] < crowd.get("ok", 0):
        yield "a fresh rendezvous each"
    if _p(crowd, 99) > 10:
        yield "99% in 10 s"
    if crowd.get("ok", 0) + crowd.get(BUSY, 0) != _count(crowd):
        yield "served or busy"


def _flood_misses(case: Case, result: Result) -> Iterator[str]:
    flood, honest = result["flood"], result["honest"]
    if not flood["balanced"]:
        yield "served or busy"
    if "gone" in flood["repeated"] and not case.lose_point:
        yield "never gone"
    if flood["sent"] < 0.97 * (case.introductions() + flood.get("added", 0)):
        yield "the whole flood sent"
    if case.fivefold and flood["rate"] * case.seconds < 5 * flood.get("served", 0):
        yield "five times capacity"
    if case.rollover and not result["rolled_over"]:
        yield "a rollover"
    if goal := case.goal:
        if honest.get("ok", 0) < goal.share * _count(honest):
            yield f"{goal.share:.1%} served"
        if _p(honest, goal.percentile) >= goal.seconds:
            yield f"p{goal.percentile} under {goal.seconds} s"


def _count(visits: Result) -> int:
    return int(sum(count for outcome, count in visits.items() if outcome != "s"))


def _p(visits: Result, percentile: int) -> float:
    return float(visits["s"][(50, 95, 99).index(percentile)])
