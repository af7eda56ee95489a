"""Prints the waits of each phase of the peak trace beside their limit, and how the machines spent each burst."""

import argparse
import bisect
import json
import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from cluster_driver import Json
from peak_trace import BETWEEN_BURSTS, PHASES, Phase

ROW_S = 0.8e-9
QUERY_AT_HUB_S = 0.4e-3
ROUND_TRIPS_S = 0.15
BASELINE_S = 20
FINISHED_SHARE = 0.95
SCANNED_ROWS = "carpool_compute_scanned_rows_total"


@dataclass
class Series:
    """A cumulative counter, which continues across the restarts of its process."""

    times_s: list[float] = field(default_factory=list)
    totals: list[float] = field(default_factory=list)
    last_value: float = 0

    def add_sample(self, time_s: float, value: float) -> None:
        increase = value - self.last_value if value >= self.last_value else value
        self.times_s.append(time_s)
        self.totals.append((self.totals[-1] if self.totals else 0) + increase)
        self.last_value = value

    def get_increase(self, start_s: float, end_s: float) -> float:
        """Returns the increase between the last sample before start_s and the first after end_s."""
        first = max(bisect.bisect_right(self.times_s, start_s) - 1, 0)
        return self.totals[min(bisect.bisect_left(self.times_s, end_s), len(self.totals) - 1)] - self.totals[first]


@dataclass
class Machine:
    states: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    nodes: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))
    scanned_rows: defaultdict[str, Series] = field(default_factory=lambda: defaultdict(Series))


def read_machine(file: Path) -> Machine:
    machine = Machine()
    for sample in map(json.loads, file.read_text().splitlines()):
        time_s = sample["time_s"]
        if "counters" in sample:
            row_count = sum(value for key, value in sample["counters"].items() if key.startswith(SCANNED_ROWS))
            machine.scanned_rows[sample["node"]].add_sample(time_s, row_count)
        for state, seconds in sample.get("machine", {}).items():
            machine.states[state].add_sample(time_s, seconds)
        for name, seconds in sample.get("nodes", {}).items():
            machine.nodes[name].add_sample(time_s, seconds)
    return machine


def read_queries(history_file: Path) -> tuple[float, list[Json]]:
    """Returns the Unix time of the trace's start, and each query with its first outcome."""
    start_s, queries = 0.0, {}
    with history_file.open() as lines:
        for event in map(json.loads, lines):
            if event.get("event") == "RunStart":
                start_s, queries = event["started_at_ms"] / 1000, {}
            elif event.get("event") == "Submission":
                queries[event["key"]] = event["query"]
            elif event.get("event") == "Answer" and "wait_s" not in (query := queries[event["key"]]):
                query |= {"wait_s": event["received_at_ms"] / 1000 - start_s - query["time_ms"] / 1000, "stale": event["stale"]}
    return start_s, list(queries.values())


def is_in_phase(query: Json, phase: Phase) -> bool:
    is_ordinary = query["phase"] == BETWEEN_BURSTS
    end_s = phase.end_s or phase.start_s + 1
    return is_ordinary == (phase.end_s is not None) and phase.start_s * 1000 <= query["time_ms"] < end_s * 1000


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def find_finish_s(cpu: Series, start_s: float, end_s: float) -> float:
    """Returns when the node had used FINISHED_SHARE of the CPU time that it used above its earlier rate."""
    earlier_rate = cpu.get_increase(start_s - BASELINE_S, start_s - 1) / BASELINE_S
    times_s = [time_s for time_s in cpu.times_s if start_s <= time_s <= end_s] or [end_s]
    excesses = [cpu.get_increase(start_s, time_s) - earlier_rate * (time_s - start_s) for time_s in times_s]
    return next((time_s for time_s, excess in zip(times_s, excesses) if excess >= FINISHED_SHARE * max(excesses)), start_s)


def describe_role(role: str, machines: list[Machine], start_s: float, end_s: float) -> list[str]:
    nodes = [cpu for machine in machines for name, cpu in machine.nodes.items() if name.startswith(role)]
    finishes_s = [find_finish_s(cpu, start_s, end_s) for cpu in nodes]
    cpu_seconds = [cpu.get_increase(start_s, end_s) for cpu in nodes]
    mark_s = get_quantile(finishes_s, 0.9)
    seconds: Counter[str] = Counter()
    for machine in (machine for machine in machines if any(name.startswith(role) for name in machine.nodes)):
        seconds.update({state: series.get_increase(start_s, mark_s) for state, series in machine.states.items()})
        seconds["computing"] += sum(cpu.get_increase(start_s, mark_s) for cpu in machine.nodes.values())
    computing_s = seconds.pop("computing")
    busy_s = seconds.total() - seconds["idle"] - seconds["iowait"] - seconds["steal"]
    shares = (min(computing_s, busy_s), max(busy_s - computing_s, 0), seconds["iowait"], seconds["steal"], seconds["idle"])
    return [
        ", ".join(f"{get_quantile(finishes_s, share) - start_s:.1f}" for share in (0.5, 0.9, 1)),
        f"{statistics.median(cpu_seconds):.1f}, {max(cpu_seconds):.1f}",
        *(f"{share / max(seconds.total(), 1e-9):.0%}" for share in shares),
    ]


def print_table(header: str, rows: list[list[str]]) -> None:
    names = header.split("|")
    print("\n".join(f"| {' | '.join(row)} |" for row in [names, ["---"] * len(names), *rows]), end="\n\n")


def summarize_run(arguments: argparse.Namespace) -> None:
    machines = [read_machine(file) for file in arguments.samples]
    hub_count = sum(name.startswith("hub") for machine in machines for name in machine.nodes)
    trace_start_s, all_queries = read_queries(arguments.history)
    wait_rows, machine_rows = [], []
    for phase in PHASES:
        queries = [query for query in all_queries if is_in_phase(query, phase)]
        if not (waits_s := [query["wait_s"] for query in queries if "wait_s" in query]):
            continue
        limit = ""
        if phase.end_s is None:
            start_s = trace_start_s + phase.start_s
            end_s = trace_start_s + max(query["time_ms"] / 1000 + query.get("wait_s", 0) for query in queries)
            row_count = sum(rows.get_increase(start_s, end_s) for machine in machines for rows in machine.scanned_rows.values())
            limit = f"{(row_count * ROW_S / hub_count + len(queries) * QUERY_AT_HUB_S) / arguments.hub_cores + ROUND_TRIPS_S:.1f}"
            machine_rows += [[phase.name, role, *describe_role(role, machines, start_s, end_s)] for role in ("hub", "site", "coordinator")]
        counts = (len(queries), len(queries) - len(waits_s), sum(query.get("stale", False) for query in queries))
        wait_rows.append([phase.name, *map(str, counts), *(f"{get_quantile(waits_s, share):.2f}" for share in (0.5, 0.99, 1)), limit])
    print_table("Phase|Queries|Unanswered|Stale|Median, s|p99, s|Last, s|Limit at the hubs, s", wait_rows)
    print_table("Burst|Nodes|Half, 90%, last, s|CPU-s: median, most|Computing|Sending|Disk|Stolen|Waiting", machine_rows)
