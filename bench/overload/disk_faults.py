#!/usr/bin/env python3
"""Fills or corrupts the disk of one node at a time under a checked replay. Run it with `unshare --mount`, as root."""

import argparse
import contextlib
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from local_cluster import Json, LocalCluster, add_cluster_arguments, describe_outcome, measure_wait_seconds, print_figures, wait_until

FAULT_DURATION_S = 15
BLOCK_BYTES = 4096
# A hub saves no retained files on a disk with under 256 MiB free.
DISK_MIB_BY_NODE = {"hub-1": 1024, "site-1": 256, "coordinator-1": 256}


def move_to_tmpfs(cluster: LocalCluster, name: str) -> Path:
    directory = Path(cluster.get_node(name)["data_directory"])
    original = directory.rename(directory.with_name("original-data"))
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB_BY_NODE[name]}m", "tmpfs", str(directory)], check=True)
    shutil.copytree(original, directory, dirs_exist_ok=True)
    return directory


def fill_disk(directory: Path) -> None:
    with contextlib.suppress(OSError), (directory / "filler").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


def corrupt_files(directory: Path, pattern: str) -> int:
    """Changes one byte in every block, after the headers of a DuckDB file. Returns the number of changed bytes."""
    byte_count = 0
    for path in directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError, IndexError), path.open("r+b") as file:
            size = path.stat().st_size
            start = 3 * BLOCK_BYTES + 100 if path.suffix == ".duckdb" else min(100, size // 2)
            for offset in range(start, size, BLOCK_BYTES):
                # A second pass would undo an inversion.
                os.pwrite(file.fileno(), bytes([(os.pread(file.fileno(), 1, offset)[0] + 1) % 256]), offset)
                byte_count += 1
    return byte_count


def run_probe_query(cluster: LocalCluster, generator: random.Random) -> str:
    """Needs a transfer that no hub holds, and takes 900 kB in the query log."""
    sql = (
        "SELECT max(m) FROM (SELECT receipt_id, product_id, "
        f"max(md5(sold_at::text || '{generator.randrange(10**6)}')) AS m "
        f"FROM sales WHERE sale_date >= '2026-11-15' GROUP BY 1, 2) t -- {'x' * 900_000}"
    )
    return describe_outcome(cluster.run_query(sql, 10_000, "coordinator-3"))


def commit_empty_transaction(cluster: LocalCluster) -> int:
    """Deletes missing rows, which fills the commit log and leaves the oracle's data unchanged."""
    rows = [{"site_id": 1, "receipt_id": -index, "line_number": 1} for index in range(1, 2000)]
    changes = [{"table": "sales", "operation": "delete", "row": row} for row in rows]
    return cluster.send_request("site-1", "/v1/transactions", {"changes": changes}, timeout_s=90)[0]


@contextlib.contextmanager
def report_recovery(cluster: LocalCluster, case: str, name: str, outcomes: Counter[str]) -> Iterator[None]:
    yield
    health = cluster.send_request(name, "/health")[1]
    (Path(cluster.get_node(name)["data_directory"]) / "filler").unlink(missing_ok=True)
    generator = random.Random(case + " recovery")
    recovery_s = measure_wait_seconds(
        lambda: cluster.send_request(name, "/health")[0] == 200
        and run_probe_query(cluster, generator) == "succeeded",
        60,
    )
    print_figures(case, outcomes=outcomes, health=health, recovery_s=recovery_s and round(recovery_s, 1))
    cluster.require(recovery_s is not None, f"{case}: the node recovers within 60 s: {cluster.send_request(name, '/health')}")


def run_case(cluster: LocalCluster, name: str, corrupt_pattern: str | None) -> None:
    case = f"{name} full" if corrupt_pattern is None else f"{name} corrupt {corrupt_pattern}"
    directory = Path(cluster.get_node(name)["data_directory"])
    generator = random.Random(0 if corrupt_pattern else case)
    outcomes: Counter[str] = Counter()
    with report_recovery(cluster, case, name, outcomes):
        deadline = time.monotonic() + FAULT_DURATION_S
        while time.monotonic() < deadline:
            if corrupt_pattern is None:
                fill_disk(directory)
            else:
                outcomes["corrupted_bytes"] += corrupt_files(directory, corrupt_pattern)
            outcomes[run_probe_query(cluster, generator)] += 1
            outcomes[f"transaction_{commit_empty_transaction(cluster)}"] += 1
    # A spool file exists only during its transfer.
    if corrupt_pattern not in (None, "spool/*"):
        cluster.require(outcomes["corrupted_bytes"] > 0, f"{case}: the pattern matches a file")


def is_exact_or_error(outcome: Json, expected_rows: Json) -> bool:
    return outcome["rows"] == expected_rows if describe_outcome(outcome) == "succeeded" else describe_outcome(outcome) != ""


def corrupt_site_database(cluster: LocalCluster) -> None:
    """This loses data, so it runs last. With sharing=none, the hubs cannot answer for the site."""
    sql = "SELECT count(DISTINCT md5({}::text)) FROM sales"
    cluster.run_command("down")
    cluster.start_nodes({"sharing": "none"})
    expected_rows = cluster.run_query(sql.format("sold_at"))["rows"]
    corrupt_files(Path(cluster.get_node("site-1")["data_directory"]), "site.duckdb")
    # A site reads its tables when it starts, so it can still answer from its buffer cache.
    cached = cluster.run_query(sql.format("(sold_at + interval '1 day')"), 20_000)
    cluster.require(is_exact_or_error(cached, expected_rows), "a corrupt, open site.duckdb gives the exact answer or an error")
    cluster.kill("site-1")
    with contextlib.suppress(RuntimeError):
        cluster.start("site-1")
    with contextlib.suppress(TimeoutError, ProcessLookupError):
        wait_until(lambda: cluster.get_pid("site-1") and cluster.is_healthy("site-1"), "the site's health", 60, 0.5)
    restarted = cluster.run_query(sql.format("(sold_at + interval '2 days')"), 20_000)
    print_figures("site-1 corrupt site.duckdb beside its segments", outcome=describe_outcome(restarted))
    cluster.require(is_exact_or_error(restarted, expected_rows), "a restart with the segments gives the exact answer or an error")
    with contextlib.suppress(ProcessLookupError):
        cluster.kill("site-1")
    # The segments would answer the query without the database.
    shutil.rmtree(Path(cluster.get_node("site-1")["data_directory"]) / "segments")
    with contextlib.suppress(RuntimeError):
        cluster.start("site-1")
    outcome = cluster.run_query("SELECT max(md5(s::text)) FROM (SELECT sold_at AS s FROM sales) t", 20_000)
    status, health = cluster.send_request("site-1", "/health")
    print_figures("site-1 corrupt site.duckdb", cached=describe_outcome(cached), error=outcome.get("error"), health=health)
    cluster.require(describe_outcome(outcome) not in ("succeeded", ""), "a query over a corrupt site.duckdb gets an error")
    cluster.require(status != 200, "a site with a corrupt site.duckdb is not healthy")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    cluster = LocalCluster(parser.parse_args())
    with cluster.run_nodes({"raft.snapshot_entries": 100, "hub.memory_mib": 128}):
        cluster.run_command("down")
        for name in DISK_MIB_BY_NODE:
            move_to_tmpfs(cluster, name)
        cluster.run_command("up")
        replay = cluster.start_replay("--duration=160", "--rate=3600", "--write-multiplier=200")
        measure_wait_seconds(lambda: run_probe_query(cluster, random.Random()) == "succeeded", 120)
        run_case(cluster, "hub-1", None)
        run_case(cluster, "site-1", None)
        run_case(cluster, "coordinator-1", None)
        run_case(cluster, "site-1", "spool/*")
        run_case(cluster, "hub-1", "retained/*/*")
        run_case(cluster, "hub-1", "results/*")
        cluster.require(replay.wait() == 0, "the replay's history check passes")
        corrupt_site_database(cluster)
        return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
