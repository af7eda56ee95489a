"""The settings that make small data take the engine's fast paths, and the evidence that it did."""

import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from history import History, Violation
from record import Exchange

EXPLAIN_PREFIX = "EXPLAIN ANALYZE "
SETTINGS = {
    "site.preaggregate_min_rows": "1000",
    "planner.min_reduction_bytes": "-1",
    "hub.min_partitioned_cells": "200",
    "hub.aggregate_repeat_count": "20000",
    "raft.snapshot_entries": "500",
}
# A run in which one of these stays at 0 has checked no answer of that path.
REQUIRED_COUNTERS = {
    "site-aggregates": 'store_reads_total{source="aggregate"}',
    "column-scans": 'compute_scanned_rows_total{source="segment"}',
    "retained-columns": 'store_reads_total{source="columns"}',
    "materialized-aggregates": 'compute_scanned_rows_total{source="summary"}',
    "kept-results": "compute_result_reads_total",
}
COUNTER_PATTERN = re.compile(
    r"^carpool_((?:site_scan_inputs|store_\w+|compute_\w+|hub_\w+|columnar_statements|scheduler_\w+)_total\S*) (\S+)$",
    re.MULTILINE,
)
PLAN_PATTERNS = {
    "top N in rounds": r"Key query.*the candidates",
    "semi-join reduction": r"Key query.*other input",
    "date reduction": r"Key query.*the dates of",
    "partitioned merge": r"Partitioned step",
    "fragment from several covers": r"(?s)-> Fragment (\d+):.*-> Fragment \1:",
    "site-local subquery": r"site-local query over",
    "reference join at the sites": r"aggregate and join",
    "reference join at the hubs": r"roll up and join",
    "shared transfer": r"Shared with [1-9]",
}


def parse_metrics(text: str) -> dict[str, float]:
    return {name: float(value) for name, value in COUNTER_PATTERN.findall(text)}


def count_fast_paths(record: list[Exchange]) -> dict[str, int]:
    """Returns the plans with each feature, and a lower bound of each counter over all nodes and restarts."""
    counts = Counter(dict.fromkeys((f"plans with {name}" for name in PLAN_PATTERNS), 0))
    last_values: dict[str, dict[str, float]] = {}
    for exchange in record:
        if exchange.kind == "metrics":
            for name, value in exchange.reply.items():
                last_value = last_values.get(exchange.node, {}).get(name, 0)
                counts[name] += round(value - last_value if value >= last_value else value)
            last_values[exchange.node] = exchange.reply
        elif exchange.kind == "poll" and exchange.status == 200 and exchange.reply["state"] == "succeeded":
            counts["answers with several pages"] += "page_count" in exchange.reply
            if exchange.reply["columns"][0]["name"] == "QUERY PLAN":
                plan = "\n".join(row[0] for row in exchange.reply["rows"])
                counts["plans"] += 1
                counts.update(f"plans with {name}" for name in PLAN_PATTERNS if re.search(PLAN_PATTERNS[name], plan))
    return dict(sorted(counts.items()))


def check_fast_paths(history: History) -> Iterator[Violation]:
    counts = count_fast_paths(history.by_kind["metrics"])
    for name in history.begin.body["required_paths"]:
        if not counts.get(REQUIRED_COUNTERS[name]):
            yield Violation("fast path unused", history.begin, f"{name=}, counter={REQUIRED_COUNTERS[name]}")


def count_slow_hub_exclusions(log_directory: Path) -> int:
    """Only the coordinators' logs tell a slow hub from a failed one."""
    return sum(path.read_bytes().count(b"slower than the other hubs") for path in log_directory.glob("coordinator-*"))
