#!/usr/bin/env python3
"""Adds a store while another is down. The queries that the hubs cover must keep their answers, at an older snapshot."""

import argparse
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, add_cluster_arguments, describe_outcome, print_figures

ADDED_SITE_ID = 1
STOPPED_SITE_NAME = "site-2"


def run_queries(cluster: LocalCluster, case: str, statements: list[str], timeout_ms: int) -> list[str]:
    """Returns the statements that succeeded."""
    start = time.monotonic()
    with ThreadPoolExecutor(len(statements)) as pool:
        outcomes = list(pool.map(lambda sql: describe_outcome(cluster.run_query(sql, timeout_ms)), statements))
    print_figures(case, outcomes=Counter(outcomes), seconds=round(time.monotonic() - start, 1))
    return [sql for sql, outcome in zip(statements, outcomes) if outcome == "succeeded"]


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
    return int(len(answered) < len(covered))


if __name__ == "__main__":
    sys.exit(main())
