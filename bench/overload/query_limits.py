#!/usr/bin/env python3
"""Sends oversized, failing, cancelled and unread queries beside ordinary ones. Needs stores of realistic size."""

import argparse
import contextlib
import json
import socket
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from local_cluster import Json, LocalCluster, add_cluster_arguments, describe_outcome, measure_wait_seconds, print_figures

CONSUMER_COUNT = 300
MILLION_ROWS_SQL = "SELECT * FROM sales WHERE site_id IN (1, 2) AND sale_date > '2026-12-14'"
LIMIT_CODES = ("54000", "54001", "54011")
# The permitted outcomes of each query.
RAW_ROW_QUERIES = {
    "SELECT * FROM sales": ("54000",),
    "SELECT * FROM sales ORDER BY net_amount": ("54000",),
    "SELECT * FROM sales JOIN products USING (product_id)": ("54000",),
    "SELECT * FROM sales WHERE quantity <> 0.001": ("54000",),
    "SELECT * FROM (SELECT *, rank() OVER (ORDER BY net_amount) AS r FROM sales) t WHERE r = 1": ("54000", "succeeded"),
    "SELECT * FROM sales WHERE sold_at BETWEEN '2026-06-01 12:00' AND '2026-06-01 12:01'": ("succeeded",),
    "SELECT * FROM sales LIMIT 10": ("succeeded",),
}
OVERSIZED_QUERIES = {
    "2 MB of SQL": "SELECT 1 -- " + "x" * 2_000_000,
    "5,000 parentheses": "SELECT " + "(" * 5000 + "1" + ")" * 5000,
    "50,000 additions": "SELECT 1" + " + net_amount" * 50_000 + " FROM sales",
    "2,000 columns": "SELECT 1" + ", 1" * 1999,
    "cube of 13 keys": f"SELECT count(*) FROM sales GROUP BY CUBE ({', '.join(f'quantity + {n}' for n in range(13))})",
    "a billion result rows": "SELECT repeat('x', 1000) || n FROM generate_series(1, 1000000000) n",
}


@contextlib.contextmanager
def measure_case(cluster: LocalCluster, case: str) -> Iterator[Json]:
    """Prints the figures that the body adds, with its duration and its bytes on site links."""
    figures: Json = {}
    start_bytes = cluster.count_link_bytes()
    start = time.monotonic()
    yield figures
    seconds = round(time.monotonic() - start, 2)
    print_figures(case, **figures, seconds=seconds, link_bytes=cluster.count_link_bytes() - start_bytes)


def run_consumers(cluster: LocalCluster, statements: list[str]) -> list[Json]:
    with ThreadPoolExecutor(len(statements)) as pool:
        return list(pool.map(cluster.run_query, statements))


def check_size_limits(cluster: LocalCluster) -> None:
    for case, sql in [*zip(RAW_ROW_QUERIES, RAW_ROW_QUERIES), *OVERSIZED_QUERIES.items()]:
        with measure_case(cluster, case) as figures:
            outcome = cluster.run_query(sql)
            figures.update(error=outcome.get("error"), row_count=outcome.get("row_count"))
        expected = RAW_ROW_QUERIES.get(case, LIMIT_CODES)
        cluster.require(describe_outcome(outcome) in expected, f"{case}: the outcome is one of {expected}")
    change = {"table": "sales", "operation": "delete", "row": {"site_id": 1, "receipt_id": -1, "line_number": 1}}
    for change_count in (100_001, 200_000):
        with measure_case(cluster, f"a transaction of {change_count} changes") as figures:
            status, body = cluster.send_request("site-1", "/v1/transactions", {"changes": [change] * change_count}, 90)
            figures.update(status=status, body=body)
        cluster.require(status in (400, 413), f"a transaction with {change_count=} is refused")


def check_million_rows(cluster: LocalCluster) -> str:
    """Returns the query id."""
    with measure_case(cluster, "a million rows") as figures:
        page = first_page = cluster.run_query(MILLION_ROWS_SQL, 300_000)
        read_count = len(page["rows"])
        while page["next_url"]:
            page = cluster.get_json("coordinator-1", page["next_url"])
            read_count += len(page["rows"])
        figures.update(row_count=first_page["row_count"], read_count=read_count)
    cluster.require(0 < read_count == first_page["row_count"], "the pages hold row_count rows")
    return str(first_page["query_id"])


def check_raw_row_quota(cluster: LocalCluster) -> None:
    """A user may have 64 unfinished queries for many raw rows."""
    statements = [f"{MILLION_ROWS_SQL} AND receipt_id > -{index}" for index in range(80)]
    with measure_case(cluster, "80 simultaneous queries for raw rows") as figures, ThreadPoolExecutor(80) as pool:
        responses = list(pool.map(lambda sql: cluster.send_request("coordinator-1", "/v1/queries", {"sql": sql}, 90), statements))
        start = time.monotonic()
        other = describe_outcome(cluster.run_query("SELECT count(*) + 1 FROM sales"))
        figures.update(statuses=Counter(status for status, _ in responses), other=other, other_s=round(time.monotonic() - start, 2))
        cluster.require(set(figures["statuses"]) == {202, 429}, "queries past the raw-row quota get 429")
        cluster.require(other == "succeeded", "an aggregate succeeds beside the queries for raw rows")
        for status, body in responses:
            if status == 202:
                cluster.send_request("coordinator-1", f"/v1/queries/{body['query_id']}", method="DELETE")


def check_failing_expression(cluster: LocalCluster) -> None:
    template = "SELECT sum(net_amount {} (line_number - 1)) + {} FROM sales WHERE sale_date > '2026-11-30'"
    statements = [template.format("/" if index == 150 else "*", index) for index in range(CONSUMER_COUNT)]
    with measure_case(cluster, "one failing expression") as figures:
        outcomes = run_consumers(cluster, statements)
        figures.update(outcomes=Counter(map(describe_outcome, outcomes)), failing=describe_outcome(outcomes[150]))
    is_isolated = figures["failing"] == "22012" and figures["outcomes"]["succeeded"] == CONSUMER_COUNT - 1
    cluster.require(is_isolated, "only the division by zero fails")


def check_cancellation(cluster: LocalCluster) -> None:
    template = (
        "SELECT count(*) + {} FROM (SELECT customer_id, product_id FROM sales "
        "WHERE sale_date BETWEEN '2026-{month}-01' AND '2026-{month}-28' GROUP BY 1, 2) t"
    )
    for month, survivor_count in (("03", 1), ("04", 0)):
        with measure_case(cluster, f"a cancellation and a timeout, with {survivor_count} other consumer") as figures:
            submissions = [
                cluster.submit_query(template.format(index, month=month), 300 if index == 1 else 60_000)
                for index in range(2 + survivor_count)
            ]
            time.sleep(0.2)
            cluster.send_request("coordinator-1", f"/v1/queries/{submissions[0]['query_id']}", method="DELETE")
            outcomes = [cluster.await_outcome(submission) for submission in submissions]
            release_s = measure_wait_seconds(lambda: cluster.read_metric("hub-1", "carpool_hub_open_windows") == 0, 30)
            figures.update(states=[outcome["state"] for outcome in outcomes], release_s=release_s)
            expected = ["cancelled", "failed", *["succeeded"] * survivor_count]
            cluster.require(figures["states"] == expected, f"the states are {expected}")
            cluster.require(release_s is not None, "the hub releases the windows of ended queries")
            time.sleep(10)


@contextlib.contextmanager
def stall_clients(cluster: LocalCluster, query_id: str) -> Iterator[None]:
    """An HTTP client requests 50 pages and reads none, and psql blocks on its output after the first rows."""
    coordinator = cluster.get_node("coordinator-1")
    address = urlsplit(coordinator["http_url"])
    request = f"GET /v1/queries/{query_id}?page={{}} HTTP/1.1\r\nHost: {address.netloc}\r\n"
    request += f"Authorization: Bearer {cluster.read_file()['token']}\r\n\r\n"
    command = ["psql", coordinator["postgres_url"], "-A", "-v", "FETCH_COUNT=1000", "-c", MILLION_ROWS_SQL]
    with (
        socket.create_connection((address.hostname, address.port or 80)) as connection,
        subprocess.Popen(command, stdout=subprocess.PIPE) as psql,
    ):
        try:
            connection.sendall("".join(map(request.format, range(50))).encode())
            if psql.stdout is None or not psql.stdout.readline():
                raise RuntimeError(f"psql returned no row: exit_code={psql.wait()}")
            yield
        finally:
            psql.kill()


def check_stalled_clients(cluster: LocalCluster, query_id: str) -> None:
    template = "SELECT channel, sum(net_amount) + {} FROM sales WHERE sale_date > '2026-12-14' GROUP BY 1"
    seconds: dict[bool, list[float]] = {False: [], True: []}
    outcomes: Counter[str] = Counter()
    for round_index, is_stalled in enumerate([False, False, True, False, True, False, True]):
        with stall_clients(cluster, query_id) if is_stalled else contextlib.nullcontext():
            for repeat in range(3):
                offset = (3 * round_index + repeat) * CONSUMER_COUNT
                start = time.monotonic()
                answers = run_consumers(cluster, [template.format(offset + n) for n in range(CONSUMER_COUNT - 1)])
                if round_index > 0:
                    seconds[is_stalled].append(round(time.monotonic() - start, 2))
                outcomes.update(map(describe_outcome, answers))
    medians = {"normal_s": statistics.median(seconds[False]), "stalled_s": statistics.median(seconds[True])}
    print_figures("stalled clients", **medians, runs=json.dumps(seconds), outcomes=outcomes)
    cluster.require(set(outcomes) == {"succeeded"}, "every query succeeds beside stalled clients")
    cluster.require(medians["stalled_s"] <= 1.1 * medians["normal_s"], "stalled clients add at most 10% to the others' wait")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    cluster = LocalCluster(parser.parse_args())
    with cluster.run_nodes({}, "--coordinators=1"):
        cluster.run_query("SELECT count(*) FROM sales")
        check_size_limits(cluster)
        check_failing_expression(cluster)
        check_cancellation(cluster)
        check_stalled_clients(cluster, check_million_rows(cluster))
        check_raw_row_quota(cluster)
        print_figures("memory", peak_memory_mib=cluster.get_peak_memory_mib())
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
