#!/usr/bin/env python3
"""Corrects a month of sales at every store and every product's price, three times, during bursts on one pair of hubs.

No node may end or exceed its documented memory, and the waits of a later burst must return to those of an earlier one.
The last correction restores the original values, so a later run can reuse --directory.

The oracle does not know the corrections. So it checks the bursts before and after them, and those answers in between
that read no corrected column. A further query checks the sums of the corrected columns at each version that it gets.
"""

import argparse
import datetime
import json
import pickle
import subprocess
import sys
import threading
import time
import uuid
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path

from local_cluster import Json, LocalCluster, add_cluster_arguments, describe_outcome, print_figures, wait_until

# The amount that each correction adds to the original values.
OFFSETS = (1, 2, 0)
MONTH_DAY_COUNT = 30
TRANSACTION_ROW_COUNT = 20_000
TIMEOUT_MS = 600_000
OVERHEAD_MIB = 512
CORRECTED_COLUMNS = {"sales": "cost_amount", "products": "list_price"}


@dataclass
class Source:
    """The rows that one site corrects."""

    site_id: int
    table: str
    column_names: list[str] = field(default_factory=list)
    compressed_batches: list[bytes] = field(default_factory=list)
    original_sum: Decimal = Decimal(0)
    sum_changes_by_version: list[tuple[int, int]] = field(default_factory=list)

    def compute_sum(self, version: int) -> Decimal:
        return self.original_sum + sum(change for commit_version, change in self.sum_changes_by_version if commit_version <= version)


def read_pages(cluster: LocalCluster, sql: str) -> Iterator[Json]:
    page = cluster.run_query(sql, TIMEOUT_MS)
    while True:
        if page.get("state") != "succeeded":
            raise RuntimeError(f"sql={sql} has no answer: {page}")
        yield page
        if not page["next_url"]:
            return
        page = cluster.send_query_request("coordinator-1", page["next_url"])


def read_source(cluster: LocalCluster, site_id: int, dates: list[str]) -> Source:
    """Reads ten days at a time, since a large store's month exceeds result.max_mib."""
    source = Source(site_id, "sales" if site_id else "products")
    rows: list[Json] = []
    filters = [f"site_id = {site_id} AND sale_date IN ({', '.join(dates[start : start + 10])})" for start in range(0, len(dates), 10)]
    statements = [f"SELECT * FROM sales WHERE {condition}" for condition in filters] if site_id else ["SELECT * FROM products"]
    for page in (page for sql in statements for page in read_pages(cluster, sql)):
        source.column_names = [column["name"] for column in page["columns"]]
        index = source.column_names.index(CORRECTED_COLUMNS[source.table])
        source.original_sum += sum(Decimal(row[index]) for row in page["rows"])
        rows += page["rows"]
        while len(rows) >= TRANSACTION_ROW_COUNT or (rows and not page["next_url"]):
            source.compressed_batches.append(zlib.compress(pickle.dumps(rows[:TRANSACTION_ROW_COUNT]), 1))
            del rows[:TRANSACTION_ROW_COUNT]
    return source


def correct_source(cluster: LocalCluster, source: Source, offset: int, previous_offset: int) -> int:
    """Returns the number of rows."""
    column = CORRECTED_COLUMNS[source.table]
    row_count = 0
    for batch in source.compressed_batches:
        rows = [dict(zip(source.column_names, values, strict=True)) for values in pickle.loads(zlib.decompress(batch))]
        for row in rows:
            row[column] = str(Decimal(row[column]) + offset)
        changes = [{"table": source.table, "operation": "upsert", "row": row} for row in rows]
        body = {"idempotency_key": str(uuid.uuid4()), "changes": changes}
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while (reply := cluster.send_request(f"site-{source.site_id}", "/v1/transactions", body, timeout_s=120))[0] != 200:
            if time.monotonic() > deadline or reply[0] in (400, 409, 413):
                raise RuntimeError(f"site_id={source.site_id} refuses a correction: {reply}")
            time.sleep(1)
        source.sum_changes_by_version.append((reply[1]["commit_version"], (offset - previous_offset) * len(rows)))
        row_count += len(rows)
    return row_count


def replay_burst(cluster: LocalCluster, arguments: argparse.Namespace, name: str, seed: int, *options: str) -> int:
    """Returns the p99 wait in milliseconds."""
    options = ("--skip-check", f"--seed={seed}", f"--burst-size={arguments.burst_size}", f"--timeout={TIMEOUT_MS // 1000}", *options)
    _, report = cluster.replay_workload("cold-burst", *options)
    answered = f"{report['answer_count']}/{report['query_count']}"
    print_figures(name, answered=answered, wait_ms=report["waits_ms"]["all"], failures=report["failure_counts"])
    cluster.require(report["answer_count"] == report["query_count"], f"no failed or refused query: burst={name}")
    return int(report["waits_ms"]["all"]["p99"])


def correct_during_bursts(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    chain = json.loads((cluster.data_directory / "chain.json").read_text())["chain"]
    end_date = datetime.date.fromisoformat(chain["end_date"])
    dates = [f"DATE '{end_date - datetime.timedelta(age)}'" for age in range(MONTH_DAY_COUNT)]
    month_filter = f"sale_date BETWEEN {dates[-1]} AND {dates[0]}"
    sums_sql = f"""SELECT site_id, sum(cost_amount) FROM sales WHERE {month_filter} GROUP BY 1
        UNION ALL SELECT 0, sum(list_price) FROM products"""
    sum_answers: list[Json] = []
    with ThreadPoolExecutor(2) as readers:
        sources = list(readers.map(lambda site_id: read_source(cluster, site_id, dates), range(chain["store_count"] + 1)))
    with ThreadPoolExecutor(len(sources) + 1) as executor:
        for previous_offset, offset in zip((0, *OFFSETS), OFFSETS, strict=False):
            start = time.monotonic()
            corrections = [executor.submit(correct_source, cluster, source, offset, previous_offset) for source in sources]
            while not all(correction.done() for correction in corrections):
                sum_answer = executor.submit(cluster.run_query, sums_sql, TIMEOUT_MS)
                replay_burst(cluster, arguments, "during", arguments.seed, "--write-multiplier=0")
                sum_answers.append(sum_answer.result())
            row_count = sum(correction.result() for correction in corrections)
            print_figures("correction", row_count=row_count, elapsed_s=round(time.monotonic() - start))
    last_version = max(version for source in sources for version, _ in source.sum_changes_by_version)
    request = {"sql": sums_sql, "min_version": last_version, "timeout_ms": TIMEOUT_MS}
    sum_answers.append(cluster.await_outcome(cluster.send_query_request("coordinator-1", "/v1/queries", request)))
    for answer in sum_answers:
        cluster.require(
            answer.get("state") == "succeeded"
            and {int(site_id): Decimal(total) for site_id, total in answer["rows"]}
            == {source.site_id: source.compute_sum(answer["snapshot_version"]) for source in sources},
            f"the sums of the corrected columns: outcome={describe_outcome(answer)}, version={answer.get('snapshot_version')}",
        )
    print_figures("sums", checked_count=len(sum_answers))


def drop_uncheckable_queries(history_file: Path, start_offset: int) -> None:
    """Removes the events after start_offset of the queries that read a corrected column."""
    with history_file.open("r+b") as file:
        file.seek(start_offset)
        events = [(json.loads(line), line) for line in file]
        dropped_keys = {
            event["key"]
            for event, _ in events
            if event["event"] == "Submission" and any(column in event["query"]["sql"] for column in CORRECTED_COLUMNS.values())
        }
        file.seek(start_offset)
        file.writelines(line for event, line in events if event.get("key") not in dropped_keys)
        file.truncate()


def sample_memory(cluster: LocalCluster, peaks_mib: dict[str, int], stopped: threading.Event) -> None:
    """Mapped files are page cache, so only anonymous memory counts."""
    while not stopped.wait(1):
        for name, peak_mib in peaks_mib.items():
            peaks_mib[name] = max(peak_mib, cluster.get_memory_mib(name, "RssAnon"))


def run_scenario(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    history_file = cluster.directory / "history.jsonl"
    for name in ("cold", "warming"):
        replay_burst(cluster, arguments, name, arguments.seed)
    before_ms = replay_burst(cluster, arguments, "before", arguments.seed)
    start_offset = history_file.stat().st_size
    try:
        correct_during_bursts(cluster, arguments)
    finally:
        drop_uncheckable_queries(history_file, start_offset)
    after_ms = [replay_burst(cluster, arguments, "after", arguments.seed) for _ in range(3)]
    cluster.require(min(after_ms) <= 2 * before_ms, f"a p99 wait of at most twice before_ms={before_ms}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--hub-heap-mib", type=int, default=4096)
    parser.add_argument("--heap-mib", type=int, default=512, help="the heap of the other nodes")
    parser.add_argument("--burst-size", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sample", type=float, default=0.002, help="the share of answers to compare with the oracle")
    parser.add_argument("--max-rows", type=int, default=100_000_000, help="the oracle's row budget")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments)
    options = [f"--schema={cluster.data_directory / 'schema.sql'}", f"--data={cluster.data_directory}", "--coordinators=1", "--hubs=2"]
    stopped = threading.Event()
    try:
        settings = [f"--set={key}={value}" for key, value in cluster.settings.items()]
        cluster.run_command("up", *options, *settings, variables={"CARPOOL_JAVA_OPTIONS": f"-Xmx{arguments.heap_mib}m"})
        for name in cluster.get_names("hub"):
            cluster.kill(name)
            cluster.start(name, {"CARPOOL_JAVA_OPTIONS": f"-Xmx{arguments.hub_heap_mib}m"})
        wait_until(lambda: all(map(cluster.is_healthy, cluster.get_names())), "the health of all nodes", 3600, 1)
        peaks_mib = dict.fromkeys(cluster.get_names(), 0)
        threading.Thread(target=sample_memory, args=(cluster, peaks_mib, stopped), daemon=True).start()
        run_scenario(cluster, arguments)
        print_figures("memory", peak_mib=peaks_mib)
        # The heap, the default limits of DuckDB, and the overhead.
        hub_limit_mib = arguments.hub_heap_mib + max(768, arguments.hub_heap_mib // 3) * 3 // 2 + OVERHEAD_MIB
        other_limit_mib = arguments.heap_mib + min(2048, 2 * arguments.heap_mib) + OVERHEAD_MIB
        for name, peak_mib in peaks_mib.items():
            limit_mib = hub_limit_mib if name in cluster.get_names("hub") else other_limit_mib
            cluster.require(cluster.get_memory_mib(name) > 0, f"{name} is running")
            cluster.require(peak_mib <= limit_mib, f"{name} stays within limit_mib={limit_mib}")
    finally:
        stopped.set()
        if cluster.cluster_file.exists():
            cluster.run_command("down")
    check_options = [f"--history={cluster.directory / 'history.jsonl'}", f"--data={cluster.data_directory}"]
    check_options += [f"--sample={arguments.sample}", f"--max-rows={arguments.max_rows}"]
    cluster.require(subprocess.run([cluster.launcher, "check-history", *check_options], stdout=sys.stderr).returncode == 0, "no violation")
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
