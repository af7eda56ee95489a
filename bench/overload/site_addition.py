#!/usr/bin/env python3
"""Adds a store while another is down. The queries that the hubs cover must keep their answers, at an older snapshot.

Then it removes that store and adds it again under load. Each version must have one set of sites, with all their rows.
"""

import argparse
import itertools
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import LocalCluster, add_cluster_arguments, describe_outcome, print_figures

ADDED_SITE_ID = 1
STOPPED_SITE_NAME = "site-2"
# Every statement has run twice before the store stops, so the hubs must serve most of them.
MIN_COVERED_SHARE = 0.9
ROW_COUNT_SQL = "SELECT site_id, count(*) FROM sales GROUP BY 1 ORDER BY 1"


def run_queries(cluster: LocalCluster, case: str, statements: list[str], timeout_ms: int) -> list[str]:
    """Returns the statements that succeeded."""
    start = time.monotonic()
    with ThreadPoolExecutor(len(statements)) as pool:
        outcomes = list(pool.map(lambda sql: describe_outcome(cluster.run_query(sql, timeout_ms)), statements))
    print_figures(case, outcomes=Counter(outcomes), seconds=round(time.monotonic() - start, 1))
    return [sql for sql, outcome in zip(statements, outcomes) if outcome == "succeeded"]


def change_sites_under_load(cluster: LocalCluster, statements: list[str], added_directory: Path) -> bool:
    """Returns whether every query succeeded, and the row counts lacked the store for exactly one range of versions."""

    def remove_and_add_site() -> None:
        for command in (["remove-node", f"site-{ADDED_SITE_ID}"], ["add-site", ADDED_SITE_ID, f"--data={added_directory}"]):
            time.sleep(3)
            cluster.run_command(*map(str, command))
        time.sleep(10)

    probes = [cluster.run_query(ROW_COUNT_SQL)]
    all_rows = probes[0]["rows"]
    outcomes: Counter[str] = Counter()
    repeated_statements = itertools.cycle(statements)
    with ThreadPoolExecutor(32) as pool:
        changes = pool.submit(remove_and_add_site)
        while not changes.done():
            batch = list(pool.map(cluster.run_query, [ROW_COUNT_SQL, *itertools.islice(repeated_statements, 20)]))
            probes.append(batch[0])
            outcomes.update(map(describe_outcome, batch))
        changes.result()
    answers = sorted((probe["snapshot_version"], probe["rows"]) for probe in probes if "rows" in probe)
    expected_rows = [all_rows, [row for row in all_rows if int(row[0]) != ADDED_SITE_ID], all_rows]
    is_exact = [rows for rows, _ in itertools.groupby(rows for _, rows in answers)] == expected_rows
    is_exact &= all(first[0] < second[0] or first == second for first, second in itertools.pairwise(answers))
    print_figures("site_removed_and_added", outcomes=outcomes, probe_count=len(probes), is_exact=is_exact)
    return is_exact and set(outcomes) == {"succeeded"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--query-count", type=int, default=200)
    arguments = parser.parse_args()
    added_directory = arguments.data.resolve() / f"site_{ADDED_SITE_ID}"
    ignore = shutil.ignore_patterns(added_directory.name)
    arguments.data = shutil.copytree(arguments.data, arguments.directory.with_suffix(".data"), ignore=ignore)
    cluster = LocalCluster(arguments)
    with cluster.run_nodes({"snapshot.interval_ms": 500}, "--coordinators=1"):
        statements = cluster.generate_distinct_queries(arguments.query_count, seed=1)
        run_queries(cluster, "cold", statements, 80_000)
        run_queries(cluster, "warm", statements, 80_000)
        cluster.kill(STOPPED_SITE_NAME)
        time.sleep(1)
        covered = run_queries(cluster, "site_down", statements, 20_000)
        cluster.run_command("add-site", ADDED_SITE_ID, f"--data={added_directory}")
        answered = run_queries(cluster, "site_added", covered, 20_000)
        for sql in set(covered) - set(answered):
            print(sql, file=sys.stderr)
        cluster.start(STOPPED_SITE_NAME)
        is_exact = change_sites_under_load(cluster, statements, added_directory)
    return int(len(covered) < MIN_COVERED_SHARE * len(statements) or len(answered) < len(covered) or not is_exact)


if __name__ == "__main__":
    sys.exit(main())
