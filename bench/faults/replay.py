"""Runs `carpool replay` in the background, and follows the history that it writes."""

import bisect
import itertools
import json
import math
import os
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from types import TracebackType
from typing import Self

from cluster import Cluster, Json, wait_until

# Small stores commit as often as one of this size does in its peak hour.
WRITTEN_LINES_PER_DAY = 50_000
BURST_PREFIX = "burst:"


@dataclass
class Case:
    """One fault's figures, and the requirements that it missed."""

    name: str
    figures: dict[str, object] = field(default_factory=dict)
    misses: list[str] = field(default_factory=list)

    def require(self, condition: object, requirement: str) -> None:
        if not condition and requirement not in self.misses:
            self.misses.append(requirement)

    def require_at_most(self, figure: str, value: float, limit: float) -> None:
        self.figures[figure] = round(value, 2)
        self.require(value <= limit, f"{figure} is at most {limit:g}")


@dataclass(frozen=True)
class Probe:
    """A query that the trace repeats from start_s to end_s, or that it sends once if they are equal."""

    name: str
    sql: str
    start_s: int
    end_s: int
    interval_s: int = 2
    delay_ms: int = 0
    excludes_sites: bool = False


@dataclass
class Query:
    """Times are Unix seconds on this machine's clock."""

    template: str
    sql: str
    scheduled_at: float
    query_id: str | None = None
    answer: Json = None
    error: Json = None
    finished_at: float | None = None

    def get_wait_s(self) -> float:
        return (self.finished_at or time.time()) - self.scheduled_at


class Replay:
    """The peak workload for duration_s, with the same burst of distinct queries at each of burst_times_s."""

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        duration_s: int,
        burst_times_s: Sequence[int],
        probes: Sequence[Probe] = (),
        options: Sequence[object] = (),
        write_scale: float = 1,
        burst_index: int = 0,
    ) -> None:
        """Each burst_index gives other queries."""
        self.cluster = cluster
        self.burst_index = burst_index
        self.case = Case(name)
        self.queries: dict[str, Query] = {}
        self.commits: list[Json] = []
        self.change_counts_by_site: Counter[int] = Counter()
        self.started_at = 0.0
        self.report_file = cluster.directory / f"{name}.report.json"
        self.output_file = cluster.directory / f"{name}.log"
        self.history_file = cluster.directory / "history.jsonl"
        self.history_offset = self.history_file.stat().st_size if self.history_file.exists() else 0
        environment = cluster.environment
        chain = json.loads((cluster.data_directory / "chain.json").read_text())["chain"]
        write_multiplier = write_scale * WRITTEN_LINES_PER_DAY / chain["lines_per_day"]
        arguments = [
            *("--trace", self.write_trace(duration_s, burst_times_s, probes)),
            *("--write-multiplier", write_multiplier, "--reread-fraction", 0.1, "--seed", environment.seed),
            *("--sample", environment.sample_fraction, "--report", self.report_file, *options),
        ]
        with self.output_file.open("w") as output:
            self.process = cluster.start_replay(*arguments, output=output)

    def __enter__(self) -> Self:
        wait_until(lambda: not self.read_events() or self.started_at, "the start of the replay")
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        """Waits for the replay and its history check, which every case must pass."""
        if error is not None:
            self.process.kill()
        self.process.wait()
        self.read_events()
        self.case.figures |= {
            "query_count": len(self.queries),
            "errors": dict(Counter(query.error.get("code", "no outcome") for query in self.get_failed_queries())),
            "load_average": round(os.getloadavg()[0]),
            "history_check": self.output_file.read_text().strip().splitlines()[-1],
        }
        self.case.require(self.process.returncode == 0, f"the history check passes; see {self.output_file}")

    def write_trace(self, duration_s: int, burst_times_s: Sequence[int], probes: Sequence[Probe]) -> Path:
        environment = self.cluster.environment
        options = ("--rate", environment.queries_per_hour, "--burst-size", environment.burst_size)
        header, *mixed = self.cluster.generate_trace(*options, "--seed", environment.seed, "--without-bursts", "--duration", duration_s)
        _, *burst = self.cluster.generate_trace(*options, "--seed", environment.seed + self.burst_index, "--workload=cold-burst")
        lines = [header, *mixed]
        for time_s, query in itertools.product(burst_times_s, burst):
            lines.append(query | {"time_ms": time_s * 1000, "template": BURST_PREFIX + query["template"]})
        for probe in probes:
            line = mixed[0] | {"template": probe.name, "sql": probe.sql} | ({"excludes_sites": True} if probe.excludes_sites else {})
            for time_s in range(probe.start_s, probe.end_s + 1, probe.interval_s):
                lines.append(line | {"time_ms": time_s * 1000 + probe.delay_ms})
        file = self.cluster.directory / f"{self.case.name}.trace.jsonl"
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return file

    def read_events(self) -> bool:
        """Applies the history's new events, and returns whether the replay is still running."""
        is_running = self.process.poll() is None
        if self.history_file.exists():
            with self.history_file.open("rb") as file:
                file.seek(self.history_offset)
                for line in itertools.takewhile(lambda line: line.endswith(b"\n"), file):
                    self.history_offset += len(line)
                    self.apply_event(json.loads(line))
        return is_running

    def apply_event(self, event: Json) -> None:
        match event.get("event"):
            case "RunStart":
                self.started_at = event["started_at_ms"] / 1000
            case "Submission":
                self.queries[event["key"]] = Query(event["query"]["template"], event["query"]["sql"], event["scheduled_at_ms"] / 1000)
            case "Acknowledgement":
                self.queries[event["key"]].query_id = event["query_id"]
            case "Write":
                self.change_counts_by_site[event["site_id"]] += len(event["changes"])
            case "Commit":
                self.commits.append(event)
            case "Answer" | "QueryError" | "RequestFailure" as kind:
                query = self.queries[event["key"]]
                query.finished_at = query.finished_at or event.get("received_at_ms", time.time() * 1000) / 1000
                if kind == "Answer":
                    query.answer = event
                else:
                    query.error = event

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, self.started_at + time_s - time.time()))

    def get_queries(self, prefix: str = "", start: float = 0, end: float = float("inf")) -> list[Query]:
        """Returns the queries whose template starts with prefix, and which were due from start to end."""
        return [
            query
            for query in self.queries.values()
            if query.template.startswith(prefix) and start <= query.scheduled_at <= end
        ]

    def get_failed_queries(self) -> list[Query]:
        return [query for query in self.queries.values() if query.error]

    def get_unfinished_ids(self) -> set[str]:
        self.read_events()
        return {query.query_id for query in self.queries.values() if query.query_id and not query.finished_at}

    def wait_for_burst(self) -> None:
        """Returns once 300 acknowledged queries are unfinished."""
        wait_until(lambda: len(self.get_unfinished_ids()) >= 300, "300 unfinished queries of --burst-size", 60)

    def get_link_bytes(self) -> int:
        report = json.loads(self.report_file.read_text())
        return int(sum(report["bytes"].values()))

    def get_max_fresh_age_s(self) -> float:
        """Returns, over the answers not marked stale, the largest age on receipt of a commit that one omits."""
        commits = sorted(self.commits, key=lambda commit: commit["version"])
        versions = [commit["version"] for commit in commits]
        earliest_ms = list(itertools.accumulate((commit["received_at_ms"] for commit in reversed(commits)), min))[::-1]
        ages_ms = [0]
        for query in self.queries.values():
            if query.answer and not query.answer["stale"]:
                index = bisect.bisect_right(versions, query.answer["snapshot_version"])
                if index < len(commits):
                    ages_ms.append(query.answer["received_at_ms"] - earliest_ms[index])
        return max(ages_ms) / 1000

    def get_max_answer_gap_s(self, start: float, duration_s: float) -> float:
        """Returns the longest time without a completed answer that begins within duration_s after start."""
        times = [query.answer["completed_at_ms"] / 1000 for query in self.queries.values() if query.answer]
        times = sorted([start, *(each for each in times if each > start)])
        return max((end - begin for begin, end in itertools.pairwise(times) if begin < start + duration_s), default=0)

    def require_no_failure(self) -> None:
        self.case.require(not self.get_failed_queries(), "no query fails")
        self.case.figures["max_wait_s"] = round(get_max_wait_s(self.get_queries()), 2)

    def require_same_outcomes(self, coordinator: str, earlier_queries: Sequence[Query] = ()) -> None:
        """Reads every answer again at one coordinator, and compares its version and first page."""
        changed_count = 0
        for query in [*self.queries.values(), *earlier_queries]:
            if query.answer:
                status, body = self.cluster.send_request(coordinator, f"/v1/queries/{query.query_id}")
                changed_count += not (
                    status == 200
                    and body["snapshot_version"] == query.answer["snapshot_version"]
                    and body["row_count"] == query.answer["row_count"]
                    and body["rows"] == query.answer["rows"][: len(body["rows"])]
                )
        self.case.require_at_most("changed_or_unreadable_answers", changed_count, 0)


def get_p99_wait_s(queries: Sequence[Query]) -> float:
    waits_s = sorted(query.get_wait_s() for query in queries)
    return waits_s[math.ceil(0.99 * len(waits_s)) - 1]


def get_max_wait_s(queries: Sequence[Query]) -> float:
    return max(query.get_wait_s() for query in queries)
