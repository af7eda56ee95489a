"""What hubs retain must survive restarts, whether it is columns or aggregates."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Environment, start_cluster, wait_until
from link_faults import BULK_SQL, CUT_LINK, SITE_ID, create_probes, require_answers
from replay import BURST_PREFIX, Case, Probe, Replay

SITE_NAME = f"site-{SITE_ID}"
DURATION_S = 15
RARE_SQL = "SELECT channel, min(sold_at), max(sold_at) FROM sales GROUP BY 1 ORDER BY 1"


def restart_nodes(cluster: Cluster, names: Sequence[str], offline_site: str | None = None) -> None:
    """One hub returns before the others."""
    cluster.kill(*names)
    cluster.start("hub-1")
    try:
        cluster.run_command("up")
    except RuntimeError:
        # cluster up may fail only because of offline_site.
        if offline_site is None or not all(map(cluster.is_healthy, names)):
            raise


def replay_burst(cluster: Cluster, name: str, restarted_names: Sequence[str] = ()) -> tuple[Case, int]:
    """Returns the case, and the bytes that the stores have sent since the cluster was created."""
    with Replay(cluster, f"{cluster.directory.name}-{name}", DURATION_S, [3], create_probes(DURATION_S)) as replay:
        if restarted_names:
            restart_nodes(cluster, restarted_names)
    replay.require_no_failure()
    stores = set(cluster.get_names("site")) - {"site-0"}
    return replay.case, sum(cluster.get_json(store, "/v1/bytes")["transfer_bytes_sent"] for store in stores)


def measure_restart_bytes(cluster: Cluster) -> Iterator[Case]:
    """Replays the same queries on a cold cluster, on a warm one, and during each restart."""
    case, cold_bytes = replay_burst(cluster, "cold")
    yield case
    case, total_bytes = replay_burst(cluster, "warm")
    warm_bytes = total_bytes - cold_bytes
    yield case
    for name, role in (("hubs-restarted", "hub"), ("cluster-restarted", None)):
        previous_bytes = total_bytes
        case, total_bytes = replay_burst(cluster, name, cluster.get_names(role))
        restart_bytes = total_bytes - previous_bytes
        case.figures |= {"cold_bytes": cold_bytes, "warm_bytes": warm_bytes, "restart_bytes": restart_bytes}
        case.require_at_most("extra_percent_of_cold", 100 * (restart_bytes - warm_bytes) / cold_bytes, 5)
        yield case


def restart_without_site(cluster: Cluster, site_id: int) -> Case:
    """Every other node restarts while a site's link is cut."""
    name = f"{cluster.directory.name}-restarted-without-site-{site_id}"
    site = f"site-{site_id}"
    with Replay(cluster, name, 100, [80], create_probes(100), ["--timeout", 60]) as replay, ThreadPoolExecutor() as executor:
        replay.sleep_until(12)
        with cluster.shape_link(site_id, CUT_LINK):
            cut_at = time.time()
            replay.sleep_until(30)
            # cluster up waits for the offline site, which must not prolong the outage.
            restart = executor.submit(restart_nodes, cluster, [node for node in cluster.get_names() if node != site], site)
            replay.sleep_until(105)
        restart.result()
    require_answers(replay.case, "covered_stale", replay.get_queries("reference", cut_at + 62, cut_at + 80), site_id)
    burst = replay.get_queries(BURST_PREFIX)
    answered = [query for query in burst if query.answer and (query.finished_at or 0) < replay.started_at + 105]
    replay.case.figures["burst_answered_during_outage"] = f"{len(answered)}/{len(burst)}"
    stale = [query for query in answered if query.answer["stale"]]
    require_answers(replay.case, "burst_stale_during_outage", stale, site_id)
    replay.case.require(all(query.answer for query in burst), "the burst is answered, since the site returns before its timeout")
    return replay.case


def restart_site(cluster: Cluster) -> Case:
    """A query whose data was last read 75 s earlier arrives while a store restarts."""
    probes = [Probe("rare", RARE_SQL, time_s, time_s) for time_s in (0, 75)]
    with Replay(cluster, f"{cluster.directory.name}-site-restarted", 85, [75], probes) as replay:
        replay.sleep_until(73)
        cluster.kill(SITE_NAME)
        replay.sleep_until(76)
        cluster.start(SITE_NAME)
        replay.case.figures["outage_s"] = round(time.time() - replay.started_at - 73, 1)
    replay.require_no_failure()
    staleness_ms = max(query.answer["staleness_ms"] for query in replay.get_queries() if query.answer)
    replay.case.require_at_most("max_staleness_s", staleness_ms / 1000, 60)
    return replay.case


def kill_hub_in_column_transfer(cluster: Cluster) -> Case:
    hub = cluster.get_primary_hub(SITE_ID)
    with Replay(cluster, "hub-killed-in-column-transfer", DURATION_S, [], [Probe("bulk", BULK_SQL, 2, 2)]) as replay:
        with cluster.shape_link(SITE_ID, "1mbit,40ms,0%"):
            metric = f'carpool_link_download_bytes_total{{site="{SITE_NAME}"}}'
            wait_until(lambda: cluster.read_metrics(hub).get(metric, 0) > 0, "the start of a download")
            cluster.kill(hub)
        cluster.start(hub)
    replay.require_no_failure()
    return replay.case


def run_retention_faults(environment: Environment, name: str, materialization: str) -> Iterator[Case]:
    with start_cluster(environment, name, settings=[f"retention.materialization={materialization}"]) as cluster:
        if materialization == "always":
            yield kill_hub_in_column_transfer(cluster)
        yield from measure_restart_bytes(cluster)
        yield restart_without_site(cluster, SITE_ID)
        yield restart_without_site(cluster, 0)
        yield restart_site(cluster)
