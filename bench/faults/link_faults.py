"""Sites that keep committing behind a link that is cut or congested."""

import time
from collections.abc import Iterator

from cluster import Cluster, Environment, start_cluster
from column_transfers import read_column_transfers
from replay import BURST_PREFIX, Case, Probe, Query, Replay, get_max_wait_s

CUT_LINK = "20mbit,40ms,100%"
SITE_ID = 2
OUTAGE_START_S = 15
OUTAGE_END_S = 135
DURATION_S = 165
QUERY_TIMEOUT_S = 30
RECOVERED_AT_S = DURATION_S - 6

ALL_SITES_SQL = "SELECT site_id, count(*), sum(net_amount) FROM sales GROUP BY site_id ORDER BY site_id"
OTHER_SITES_SQL = f"SELECT count(*), sum(quantity) FROM sales WHERE site_id <> {SITE_ID}"
REFERENCE_SQL = """SELECT p.department, sum(s.net_amount) FROM sales s JOIN products p USING (product_id)
GROUP BY 1 ORDER BY 1"""
UNCOVERED_SQL = "SELECT sum(receipt_id % 97 * line_number) FROM sales"
BULK_SQL = f"""SELECT count(*), sum(previous) FROM (SELECT lag(net_amount) OVER (ORDER BY sold_at, product_id,
customer_id, quantity, receipt_id, line_number) AS previous FROM sales WHERE site_id = {SITE_ID}) AS ordered"""

PROBES = {"all_sites": ALL_SITES_SQL, "other_sites": OTHER_SITES_SQL, "reference": REFERENCE_SQL}

# The cut of 120 s stands for 4 hours. It lasts as large a share of the first two retentions, and exceeds the others.
LONG_OUTAGE_SETTINGS = [
    "site.history_retention_s=360",
    "reference.retention_s=720",
    "retention.history_s=30",
    "retention.subscription_timeout_s=30",
    "transfer.spool_expiry_s=5",
]
# A store of 25,000 lines a day commits in 4 peak hours what one commits in 120 s at this scale.
LONG_OUTAGE_WRITE_SCALE = 60
LARGE_COVER_SQL = """SELECT count(*), max(total) FROM (SELECT sale_date, product_id, sum(net_amount) AS total FROM sales
GROUP BY 1, 2) AS totals"""


def create_probes(duration_s: int) -> list[Probe]:
    return [Probe(name, sql, 0, duration_s) for name, sql in PROBES.items()]


def warm_up(cluster: Cluster) -> Case:
    with Replay(cluster, f"{cluster.directory.name}-warm-up", 20, [3], create_probes(20)) as replay:
        pass
    replay.require_no_failure()
    return replay.case


def require_answers(case: Case, name: str, queries: list[Query], lagging_site_id: int | None) -> None:
    """The queries must be stale and name lagging_site_id, or be fresh if that is None."""
    expected = (False, []) if lagging_site_id is None else (True, [lagging_site_id])
    count = sum(
        bool(query.answer) and (query.answer["stale"], query.answer["lagging_sites"]) == expected for query in queries
    )
    case.figures[name] = f"{count}/{len(queries)}"
    case.require(queries and count == len(queries), f"every query counts as {name}")


def cut_off_site(cluster: Cluster, name: str, site_id: int, kills_hub: bool, is_long: bool = False) -> Case:
    """Cuts a link for two minutes. The burst arrives 75 s into the outage, when every old snapshot is stale."""
    site = f"site-{site_id}"
    hub = cluster.get_primary_hub(site_id)
    probes = [*create_probes(DURATION_S), Probe("uncovered", UNCOVERED_SQL.replace("97", str(len(name))), 60, 60)]
    if is_long:
        times_s = (0, 100, DURATION_S - 4)
        probes += [Probe("large_cover", LARGE_COVER_SQL, time_s, time_s) for time_s in times_s]
    write_scale = LONG_OUTAGE_WRITE_SCALE if is_long else 1
    with Replay(cluster, name, DURATION_S, [90], probes, ["--timeout", QUERY_TIMEOUT_S], write_scale) as replay:
        replay.sleep_until(OUTAGE_START_S)
        with cluster.shape_link(site_id, CUT_LINK):
            cut_at = time.time()
            if kills_hub:
                replay.sleep_until(45)
                cluster.kill(hub)
            replay.sleep_until(OUTAGE_END_S)
            bytes_before = cluster.get_link_bytes(site)
            returned_at = time.time()
        replay.sleep_until(DURATION_S)
        bytes_after = cluster.get_link_bytes(site)
    if kills_hub:
        cluster.start(hub)
    case = replay.case
    recovered_at = replay.started_at + RECOVERED_AT_S
    stale_interval = (cut_at + 62, replay.started_at + OUTAGE_END_S - 10)
    stale_probe, fresh_probe = ("reference", "all_sites") if site_id == 0 else ("all_sites", "other_sites")
    require_answers(case, "covered_stale", replay.get_queries(stale_probe, *stale_interval), site_id)
    require_answers(case, "others_fresh", replay.get_queries(fresh_probe, *stale_interval), None)
    require_answers(case, "fresh_after_return", replay.get_queries(stale_probe, recovered_at), None)
    burst = replay.get_queries(BURST_PREFIX)
    case.figures["burst_answered"] = f"{sum(bool(query.answer) for query in burst)}/{len(burst)}"
    case.figures["covered_max_wait_s"] = round(get_max_wait_s(replay.get_queries(stale_probe)), 2)
    case.figures["others_max_wait_s"] = round(get_max_wait_s(replay.get_queries(fresh_probe)), 2)
    case.figures["site_bytes_before_return"] = bytes_before
    case.figures["site_bytes_after_return"] = bytes_after - bytes_before
    case.require(all(query.answer for query in replay.get_queries(stale_probe)), "no covered query fails")
    for query in replay.get_failed_queries():
        # A query from the outage whose timeout ends while the site catches up fails with 57014.
        failed_at = query.error.get("received_at_ms", 0) / 1000
        is_catching_up = query.scheduled_at < returned_at < failed_at < recovered_at
        codes = ("08006", "57014") if is_catching_up else ("08006",)
        is_explicit = query.error.get("code") in codes and f"site_ids=[{site_id}]" in query.error["message"]
        case.require(is_explicit, "every error is a timeout that names the site")
    for query in replay.get_queries():
        if query.answer and query.answer["stale"]:
            case.require(site_id in query.answer["lagging_sites"], "every stale answer names the site")
    if site_id != 0:
        (uncovered,) = replay.get_queries("uncovered")
        case.require(uncovered.error and uncovered.get_wait_s() >= QUERY_TIMEOUT_S, "an uncovered query waits and fails")
        case.figures["covered_catch_up_bytes"] = get_query_bytes(replay, site, stale_probe, cut_at)
    if is_long:
        require_delta_only(replay, site_id, cut_at, returned_at)
    return case


def count_reference_rows(cluster: Cluster) -> int:
    tables = [file.stem for file in (cluster.data_directory / "site_0").glob("*.parquet")]
    sql = "SELECT " + " + ".join(f"(SELECT count(*) FROM {table})" for table in tables)
    _, acknowledgement = cluster.send_request("coordinator-1", "/v1/queries", {"sql": sql})
    outcome = cluster.get_json("coordinator-1", f"/v1/queries/{acknowledgement['query_id']}?wait_ms=25000")
    return int(outcome["rows"][0][0])


def require_delta_only(replay: Replay, site_id: int, cut_at: float, returned_at: float) -> None:
    """Compares a site's catch-up with the first copy: of the reference tables, or of what the hubs retain."""
    case, cluster, site = replay.case, replay.cluster, f"site-{site_id}"
    commits = [commit for commit in replay.commits if cut_at < commit["received_at_ms"] / 1000 < returned_at]
    case.figures["commits_of_all_sites_during_outage"] = len(commits)
    case.require(all(query.answer for query in replay.get_queries("large_cover")), "the large cover is always answered")
    transfers = cluster.get_json(site, "/v1/bytes/transfers")
    catch_up_bytes = sum(each["bytes_sent"] for each in transfers if each["snapshot_version"] / 1e6 > cut_at)
    if site_id == 0:
        first_bytes = min(transfers, key=lambda transfer: transfer["snapshot_version"])["bytes_sent"]
        # The changes are a large share of the small reference tables. An update is two signed rows with a version.
        row_bytes = first_bytes / count_reference_rows(cluster)
        case.figures["changed_rows"] = replay.change_counts_by_site[0]
        case.require_at_most("catch_up_bytes", catch_up_bytes, 500 + 3 * row_bytes * replay.change_counts_by_site[0])
        logs = [(cluster.directory / "logs" / f"{hub}.log").read_text() for hub in cluster.get_names("hub")]
        case.require(all(log.count("Copied the reference tables") == 1 for log in logs), "each hub copies only once")
    else:
        # The ledger charges the change log to any query or to none, so all transfers count.
        copies = list(read_column_transfers(cluster, site_id, cut_at))
        case.require(not any(each.is_repeated for each in copies), "no column is sent again")
        first_bytes = sum(each["bytes_sent"] for each in transfers) - catch_up_bytes
        case.figures["background_copy_bytes"] = sum(each.byte_count for each in copies if each.is_background)
        case.require_at_most("catch_up_percent", 100 * catch_up_bytes / max(1, first_bytes), 25)
        bytes_after_cut = {name: get_query_bytes(replay, site, name, cut_at) for name in ("large_cover", *PROBES)}
        cover_bytes = get_query_bytes(replay, site, "large_cover", 0) - bytes_after_cut["large_cover"]
        case.require_at_most("probe_catch_up_percent", 100 * sum(bytes_after_cut.values()) / max(1, cover_bytes), 25)
    case.figures |= {"first_copy_bytes": first_bytes, "catch_up_bytes": catch_up_bytes}


def get_query_bytes(replay: Replay, site: str, template: str, start: float) -> int:
    query_ids = {query.query_id for query in replay.get_queries(template, start)}
    entries = replay.cluster.get_json(site, "/v1/bytes/queries")
    return int(sum(entry["bytes_sent"] for entry in entries if entry["query_id"] in query_ids))


def run_offline_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "offline") as cluster:
        yield warm_up(cluster)
        yield cut_off_site(cluster, "site-offline", SITE_ID, kills_hub=False)
        yield cut_off_site(cluster, "site-offline-hub-killed", SITE_ID, kills_hub=True)


def run_head_office_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "head-office") as cluster:
        yield warm_up(cluster)
        yield cut_off_site(cluster, "head-office-offline", 0, kills_hub=False)


def run_long_outage_faults(environment: Environment) -> Iterator[Case]:
    with start_cluster(environment, "long-outage", settings=LONG_OUTAGE_SETTINGS) as cluster:
        yield warm_up(cluster)
        yield cut_off_site(cluster, "site-offline-for-hours", SITE_ID, kills_hub=False, is_long=True)
        yield cut_off_site(cluster, "head-office-offline-for-hours", 0, kills_hub=False, is_long=True)


def run_slow_link_faults(environment: Environment) -> Iterator[Case]:
    """The same probes run for 20 s on a good link, and then while a bulk transfer fills a bad one."""
    with start_cluster(environment, "slow-link", min_lines_per_day=1000) as cluster:
        yield warm_up(cluster)
        probes = [*create_probes(70), Probe("bulk", BULK_SQL, 24, 24)]
        with Replay(cluster, "slow-link", 70, [62], probes) as replay:
            replay.sleep_until(20)
            with cluster.shape_link(SITE_ID, "1mbit,40ms,2%"):
                replay.process.wait()
        replay.require_no_failure()
        (bulk,) = replay.get_queries("bulk")
        case = replay.case
        case.figures["bulk_wait_s"] = round(bulk.get_wait_s(), 2)
        case.figures["bulk_bytes"] = get_query_bytes(replay, f"site-{SITE_ID}", "bulk", 0)
        # The burst is left out of the comparison, since it delays the probes on any link.
        bulk_interval = (bulk.scheduled_at, min(bulk.scheduled_at + bulk.get_wait_s(), replay.started_at + 60))
        for name in ("all_sites", "other_sites"):
            before_s = get_max_wait_s(replay.get_queries(name, 0, replay.started_at + 18))
            during = replay.get_queries(name, *bulk_interval)
            case.require_at_most(f"{name}_extra_wait_s", get_max_wait_s(during) - before_s, 2)
            case.require_at_most(f"{name}_staleness_s", max(query.answer["staleness_ms"] for query in during) / 1000, 20)
        yield case
