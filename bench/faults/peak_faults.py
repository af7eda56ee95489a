"""The failures that a warm cluster must hide at its peak: a hub, a zone, and stores that are offline in turn."""

import itertools
import math
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager

from cluster import LINK_PROFILE, Cluster, Environment, start_cluster, wait_until
from column_transfers import read_column_transfers
from hub_faults import OUTAGE_S, REFILL_S, count_bytes, cut_off_hub, kill_hub, pause_hub, save_transfers
from link_faults import CUT_LINK, SITE_ID
from network import partition
from replay import BURST_PREFIX, Case, Probe, Query, Replay, get_max_wait_s, get_p99_wait_s

BURST_TIME_S = 3
DURATION_S = 20
WARM_UP_BURST_COUNT = 3
MIN_UNFINISHED_COUNT = 100
OFFLINE_TIMEOUT_S = 30
ZONE_OPTIONS = ("--hubs=4", "--zones=2")
AGGREGATES_ONLY = "retention.materialization=never"
# Hubs materialize no aggregates of much smaller tables.
STANDBY_LINES_PER_DAY = 2000
SCANNED_ROWS_METRIC = "carpool_compute_scanned_rows_total"

RECURRING_COUNT = 60
REFRESH_INTERVAL_S = 10
FIRST_READ_S = 40
NORMAL_S = 60
TURN_S = 40
TURN_COUNT = 6
# The first outage makes queries wait while the store may only be restarting.
DETECTION_S = 30
# An answer is as old as the longest outage, plus the time from the last refresh of an aggregate until its start.
MAX_EXTRA_AGE_S = 100


def warm_up(cluster: Cluster, burst_indexes: Iterable[int] = range(WARM_UP_BURST_COUNT)) -> Iterator[Case]:
    """Replays bursts, and waits until the hubs have stopped copying columns."""
    for number, index in enumerate(burst_indexes, 1):
        with Replay(cluster, f"{cluster.directory.name}-warm-up-{number}", DURATION_S, [BURST_TIME_S], burst_index=index) as replay:
            pass
        replay.require_no_failure()
        replay.case.figures["p99_wait_s"] = round(get_p99_wait_s(replay.get_queries(BURST_PREFIX)), 2)
        yield replay.case
    wait_until(lambda: not list(read_column_transfers(cluster, start=time.time() - REFILL_S)), "the last column transfer", 1800, 1)


def wait_for_unfinished_queries(replay: Replay) -> None:
    """Returns in the burst, once MIN_UNFINISHED_COUNT acknowledged queries are unfinished and one has been answered."""

    def is_in_burst() -> bool:
        count = replay.case.figures["unfinished_queries_at_fault"] = len(replay.get_unfinished_ids())
        return count >= MIN_UNFINISHED_COUNT and any(query.answer for query in replay.get_queries(BURST_PREFIX))

    wait_until(is_in_burst, f"{MIN_UNFINISHED_COUNT} unfinished queries of --burst-size", 60, 0.01)


@contextmanager
def measure_bytes(cluster: Cluster) -> Iterator[dict[str, int]]:
    """Yields a dictionary that gets the bytes on site links, including those of the transfers that follow the block."""

    def count_all_bytes() -> dict[str, int]:
        transfer_bytes = sum(cluster.get_json(site, "/v1/bytes")["transfer_bytes_sent"] for site in cluster.get_names("site"))
        return count_bytes(cluster) | {"transfer_bytes": transfer_bytes}

    start, bytes_before = time.time(), count_all_bytes()
    byte_counts: dict[str, int] = {}
    yield byte_counts
    time.sleep(REFILL_S)
    byte_counts |= {key: count - bytes_before[key] for key, count in count_all_bytes().items()}
    byte_counts["repeated_column_bytes"] = sum(each.byte_count for each in read_column_transfers(cluster, start=start) if each.is_repeated)


def run_warm_hub_faults(environment: Environment) -> Iterator[Case]:
    """Each burst has new queries. The hub that fails is a store's primary."""
    faults = {"no-fault": None, "killed": kill_hub, "paused": pause_hub, "cut-off": cut_off_hub}
    with start_cluster(environment, "warm-hub") as cluster:
        yield from warm_up(cluster)
        hubs = itertools.cycle(sorted({cluster.get_primary_hub(site_id + 1) for site_id in range(environment.store_count)}))
        for index, (name, fault) in enumerate(faults.items(), WARM_UP_BURST_COUNT):
            with measure_bytes(cluster) as byte_counts:
                with Replay(cluster, f"warm-hub-{name}", DURATION_S, [BURST_TIME_S], burst_index=index) as replay:
                    if fault:
                        wait_for_unfinished_queries(replay)
                        fault(cluster, next(hubs))
            save_transfers(cluster, replay.case.name)
            replay.require_no_failure()
            replay.case.figures |= byte_counts
            replay.case.require_at_most("p99_wait_s", get_p99_wait_s(replay.get_queries(BURST_PREFIX)), 5)
            replay.case.require(not byte_counts["repeated_column_bytes"], "no column is sent again")
            yield replay.case


@contextmanager
def kill_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    cluster.kill(*names)
    yield
    for name in names:
        cluster.start(name)


@contextmanager
def cut_off_nodes(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    with partition(cluster, names, [name for name in cluster.get_names() if name not in names]):
        yield


def count_answerable_queries(cluster: Cluster, name: str, queries: Sequence[Query]) -> int:
    """Runs failed queries again, and returns how many of them succeed."""
    if not queries:
        return 0
    probes = [Probe("repeated", sql, 0, 0) for sql in {query.sql for query in queries}]
    with Replay(cluster, name, 1, [], probes, ["--timeout", OFFLINE_TIMEOUT_S]) as replay:
        pass
    return sum(bool(query.answer) for query in replay.get_queries("repeated"))


def fail_zones(cluster: Cluster, burst_indexes: Iterator[int]) -> Iterator[Case]:
    """The leader fails together with one zone's hubs. While they are down, the control's results are read and its burst is repeated."""
    yield from warm_up(cluster, itertools.islice(burst_indexes, WARM_UP_BURST_COUNT))
    options = ["--timeout", OFFLINE_TIMEOUT_S]
    for suffix, zone, fault in (("killed", "zone-1", kill_nodes), ("cut-off", "zone-2", cut_off_nodes)):
        name = f"{cluster.directory.name}-{suffix}"
        control_index = next(burst_indexes)
        with cluster.shape_link(SITE_ID, CUT_LINK):
            with measure_bytes(cluster) as control_counts:
                with Replay(cluster, f"{name}-control", DETECTION_S, [DETECTION_S], options=options, burst_index=control_index) as control:
                    pass
            control.case.figures |= control_counts
            control.case.figures["p99_wait_s"] = round(get_p99_wait_s([each for each in control.get_queries(BURST_PREFIX) if each.answer]), 2)
            yield control.case
            names = [cluster.get_leader(), *(node["name"] for node in cluster.get_nodes("hub") if node["zone"] == zone)]
            with measure_bytes(cluster) as byte_counts, ExitStack() as outage:
                with Replay(cluster, name, DURATION_S, [BURST_TIME_S], options=options, burst_index=next(burst_indexes)) as replay:
                    wait_for_unfinished_queries(replay)
                    outage.enter_context(fault(cluster, names))
                coordinator = next(each for each in cluster.get_names("coordinator") if each not in names)
                replay.require_same_outcomes(coordinator, control.get_queries())
                with Replay(cluster, f"{name}-control-repeated", 1, [0], options=options, burst_index=control_index) as repetition:
                    pass
            save_transfers(cluster, name)
            time.sleep(OUTAGE_S)
            answerable_count = count_answerable_queries(cluster, f"{name}-repeated", replay.get_failed_queries())
        case = replay.case
        case.figures |= byte_counts
        case.misses += repetition.case.misses
        answered_texts = {query.sql for query in control.get_queries() if query.answer}
        failures = [*replay.get_failed_queries(), *repetition.get_failed_queries()]
        case.require(answered_texts, "the control answers a query")
        case.require_at_most("failures_that_the_control_answered", sum(query.sql in answered_texts for query in failures), 0)
        case.require_at_most("failures_that_succeed_with_the_zone", answerable_count, 0)
        case.require_at_most("p99_wait_s", get_p99_wait_s([each for each in replay.get_queries(BURST_PREFIX) if each.answer]), 10)
        case.require(not byte_counts["repeated_column_bytes"], "no column is sent again")
        yield case


def run_zone_faults(environment: Environment) -> Iterator[Case]:
    """Each burst has new queries, which the hubs answer from columns."""
    with start_cluster(environment, "zone", options=ZONE_OPTIONS) as cluster:
        yield from fail_zones(cluster, itertools.count())


def run_zone_faults_on_aggregates(environment: Environment) -> Iterator[Case]:
    """The same burst recurs, and the hubs hold only its aggregates, as of large stores."""
    with start_cluster(environment, "zone-aggregates", settings=[AGGREGATES_ONLY], options=ZONE_OPTIONS) as cluster:
        yield from fail_zones(cluster, itertools.repeat(0))


def count_scanned_rows(cluster: Cluster, hubs: Sequence[str]) -> int:
    return int(sum(count for hub in hubs for name, count in cluster.read_metrics(hub).items() if name.startswith(SCANNED_ROWS_METRIC)))


def run_standby_takeover(environment: Environment) -> Iterator[Case]:
    """One of two hubs is killed between two bursts. Without that hub's materialized aggregates, the other would scan far more rows."""
    with start_cluster(environment, "standby", STANDBY_LINES_PER_DAY, ["retention.materialization=always"], ["--hubs=2"]) as cluster:
        yield from warm_up(cluster)
        hubs, row_counts = cluster.get_names("hub"), []
        for index, name in enumerate(("standby-control", "standby-takeover"), WARM_UP_BURST_COUNT):
            if row_counts:
                cluster.kill(hubs.pop())
            start_count = count_scanned_rows(cluster, hubs)
            with Replay(cluster, name, DURATION_S, [BURST_TIME_S], burst_index=index) as replay:
                pass
            replay.require_no_failure()
            row_counts.append(count_scanned_rows(cluster, hubs) - start_count)
            replay.case.figures |= {"scanned_rows": row_counts[-1], "p99_wait_s": round(get_p99_wait_s(replay.get_queries(BURST_PREFIX)), 2)}
            replay.case.require_at_most("scanned_row_ratio", row_counts[-1] / row_counts[0], 1.5)
            yield replay.case


def create_recurring_probes(cluster: Cluster, duration_s: int) -> list[Probe]:
    """Spreads a burst's first queries over the refresh interval, each with and without the exclusion of offline sites."""
    _, *queries = cluster.generate_trace("--seed", cluster.environment.seed, "--workload=cold-burst", "--burst-size", RECURRING_COUNT)
    kinds = itertools.product((("recurring", False), ("excluding", True)), queries)
    spacing_ms = 1000 * REFRESH_INTERVAL_S // (2 * len(queries))
    return [
        Probe(name, query["sql"], 0, duration_s, REFRESH_INTERVAL_S, index * spacing_ms, excludes_sites)
        for index, ((name, excludes_sites), query) in enumerate(kinds)
    ]


def take_stores_offline_in_turn(cluster: Cluster, name: str) -> Case:
    """Every TURN_S, a group of stores goes offline and the group before the previous one returns. The first two start together."""
    store_count = cluster.environment.store_count
    group_size = math.ceil(store_count / 200)
    groups = [[(turn * group_size + index) % store_count + 1 for index in range(group_size)] for turn in range(TURN_COUNT + 1)]
    start_s = FIRST_READ_S + NORMAL_S
    end_s = start_s + TURN_COUNT * TURN_S
    outages: list[tuple[int, float]] = []
    probes = create_recurring_probes(cluster, end_s - 2 * REFRESH_INTERVAL_S)
    with Replay(cluster, name, end_s - REFRESH_INTERVAL_S, [], probes, ["--timeout", 2 * OFFLINE_TIMEOUT_S]) as replay:
        for turn, group in enumerate(groups):
            replay.sleep_until(start_s + max(0, turn - 1) * TURN_S)
            for site_id in group:
                cluster.run_command("shape", site_id, CUT_LINK)
                outages.append((site_id, time.time()))
            for site_id in groups[turn - 2] if turn >= 2 else []:
                cluster.run_command("shape", site_id, LINK_PROFILE)
        replay.sleep_until(end_s)
        for site_id in groups[-2] + groups[-1]:
            cluster.run_command("shape", site_id, LINK_PROFILE)
    case, cut_at = replay.case, replay.started_at + start_s
    normal = replay.get_queries("recurring", cut_at - NORMAL_S, cut_at)
    recurring, excluding = (replay.get_queries(kind, cut_at) for kind in ("recurring", "excluding"))
    case.require(all(query.answer for query in recurring + excluding), "no recurring query fails")
    case.figures["normal_p99_wait_s"] = round(get_p99_wait_s(normal), 3)
    p99_wait_s = get_p99_wait_s(replay.get_queries("recurring", cut_at + DETECTION_S))
    case.figures |= {"p99_wait_s": round(p99_wait_s, 3), "max_wait_s": round(get_max_wait_s(recurring), 2)}
    case.require_at_most("p99_ratio", p99_wait_s / get_p99_wait_s(normal), 2)
    case.figures["excluding_p99_wait_s"] = round(get_p99_wait_s(excluding), 3)
    case.require_at_most("stale_excluding_answers", sum(query.answer["stale"] for query in excluding if query.answer), 0)
    stale = [query for query in recurring if query.answer and query.answer["stale"]]
    case.figures["stale_answers"] = f"{len(stale)}/{len(recurring)}"
    for query in stale:
        finished_at = query.finished_at or 0
        site_ids = {site_id for site_id, start in outages if start < finished_at and query.scheduled_at < start + 2 * TURN_S + DETECTION_S}
        lagging_sites = set(query.answer["lagging_sites"])
        case.require(lagging_sites and lagging_sites <= site_ids, "every stale answer names only offline sites, and at least one")
    max_age_s = max((query.answer["staleness_ms"] / 1000 for query in stale), default=0)
    case.require_at_most("max_staleness_s", max_age_s, 2 * TURN_S + MAX_EXTRA_AGE_S)
    case.require(stale, "some answers are stale")
    return case


def run_rolling_outages(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "rolling-outage") as cluster:
        yield from warm_up(cluster)
        yield take_stores_offline_in_turn(cluster, "rolling-outage")


def run_rolling_outages_on_aggregates(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "rolling-outage-aggregates", settings=[AGGREGATES_ONLY]) as cluster:
        yield take_stores_offline_in_turn(cluster, "rolling-outage-aggregates")
