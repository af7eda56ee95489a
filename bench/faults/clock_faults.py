"""Wall clocks that are skewed or jump. libfaketime changes them for single processes."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Environment, start_cluster
from link_faults import create_probes
from replay import Case, Replay

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
INITIAL_OFFSETS_S = {"site-0": 120, "site-1": -300, "site-2": 240, "site-5": 300, "hub-1": -180} | dict(
    zip(COORDINATORS, (-240, 180, -120), strict=True)
)
FAR_AHEAD_NODES = ["site-2", "hub-1"]
DAY_S = 86_400
# completed_at_ms comes from a skewed clock, so get_max_fresh_age_s checks staleness instead of the history check.
OPTIONS = ["--clock-tolerance-ms", 3_600_000, "--min-version-fraction", 0.05]


def set_clock_offset(cluster: Cluster, name: str, offset_s: int) -> Path:
    file = cluster.directory / f"{name}.clock"
    temporary_file = file.with_suffix(".new")
    temporary_file.write_text(f"{offset_s:+d}\n")
    return temporary_file.replace(file)


def restart_with_skew(cluster: Cluster, name: str) -> None:
    library = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"), None)
    if library is None:
        raise RuntimeError("The clock scenario needs libfaketime; run apt-get install libfaketime")
    cluster.kill(name)
    cluster.start(
        name,
        {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(set_clock_offset(cluster, name, INITIAL_OFFSETS_S[name])),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        },
    )
    cluster.wait_until_healthy(name)


def check_answers(replay: Replay) -> Case:
    replay.require_no_failure()
    case = replay.case
    case.require_at_most("max_fresh_age_s", replay.get_max_fresh_age_s(), 60)
    case.figures["stale_count"] = sum(bool(query.answer and query.answer["stale"]) for query in replay.get_queries())
    skew_s = max(abs(commit["version"] / 1e6 - commit["received_at_ms"] / 1e3) for commit in replay.commits)
    case.figures["max_version_skew_s"] = round(skew_s)
    case.require(skew_s > 120, "the skew reaches the commit versions")
    return case


def run_clock_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "clock") as cluster:
        with ThreadPoolExecutor(len(INITIAL_OFFSETS_S)) as threads:
            list(threads.map(lambda name: restart_with_skew(cluster, name), INITIAL_OFFSETS_S))
        with Replay(cluster, "clocks-skewed", 30, [3], create_probes(30), OPTIONS) as replay:
            pass
        yield check_answers(replay)
        with Replay(cluster, "clocks-jump", 80, [5], create_probes(80), OPTIONS) as replay:
            replay.wait_for_burst()
            for name, offset_s in INITIAL_OFFSETS_S.items():
                set_clock_offset(cluster, name, -offset_s)
            replay.sleep_until(30)
            for name in COORDINATORS:
                set_clock_offset(cluster, name, 420)
            replay.sleep_until(45)
            for name in COORDINATORS:
                set_clock_offset(cluster, name, -120)
        yield check_answers(replay)
        with Replay(cluster, "clocks-far-ahead", 100, [5], create_probes(100), OPTIONS) as replay:
            for name in FAR_AHEAD_NODES:
                set_clock_offset(cluster, name, DAY_S)
            replay.sleep_until(25)
            for name in FAR_AHEAD_NODES:
                set_clock_offset(cluster, name, 0)
        case = check_answers(replay)
        case.require(case.figures["max_version_skew_s"] < DAY_S / 2, "no commit is numbered by the clock that is a day ahead")
        case.require(not case.figures["stale_count"], "no answer is stale")
        yield case
