#!/usr/bin/env python3
"""Sends a cold burst beside the mixed workload, warms the cluster, and then overloads it as one user."""

import argparse
import asyncio
import datetime
import itertools
import json
import random
import resource
import subprocess
import sys
import time
from collections.abc import Awaitable, Iterator

from load_generator import UserClient, summarize_outcomes
from local_cluster import Json, LocalCluster, add_cluster_arguments, print_figures

REPORT_INTERVAL_S = 15
CONCURRENCY = 1024
LIGHT_QUERIES_PER_S = 2


class Scenario:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        tokens = cluster.add_analysts("heavy", "light", "raw")
        urls = [node["http_url"] for node in cluster.get_nodes("coordinator")]
        # The number keeps the compiler's and the hubs' result caches from serving a statement's repetitions.
        texts = itertools.cycle(cluster.generate_distinct_queries(max(arguments.distinct_count, arguments.burst_size), seed=1))
        statements = (f"SELECT {index}, t.* FROM ({sql}) t" for index, sql in enumerate(texts))
        self.heavy = UserClient(urls, tokens[0], statements)
        self.light = UserClient(urls, tokens[1], statements)
        self.raw = UserClient(urls, tokens[2], self.generate_raw_queries())
        if arguments.coordinator_cpus:
            for node in cluster.get_nodes("coordinator"):
                command = ["taskset", "--all-tasks", "--cpu-list", "--pid", arguments.coordinator_cpus, str(node["pid"])]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def generate_raw_queries(self) -> Iterator[str]:
        """Asks for the whole table, and for its rows a few days at a time, which no size limit refuses."""
        chain = json.loads((self.cluster.data_directory / "chain.json").read_text())["chain"]
        generator = random.Random(1)
        day_count = min(chain["day_count"], 100_000 // (chain["store_count"] * chain["lines_per_day"]) + 1)
        while True:
            yield f"SELECT * FROM sales WHERE receipt_id > -{generator.randrange(10**6)}"
            last = datetime.date.fromisoformat(chain["end_date"]) - datetime.timedelta(
                generator.randrange(chain["day_count"] - day_count + 1)
            )
            yield f"SELECT * FROM sales WHERE sale_date BETWEEN DATE '{last}' - {day_count - 1} AND DATE '{last}'"

    async def run_cases(self) -> None:
        burst = asyncio.gather(*(self.heavy.run_query() for _ in range(self.arguments.burst_size)))
        await self.report_intervals("cold_burst", burst)
        self.cluster.require(all(each.result != "refused" for each in self.heavy.outcomes), "the cold burst is admitted")
        if not self.arguments.cases:
            return
        await self.report_intervals("warm_up", self.heavy.run_closed_loop(CONCURRENCY, self.arguments.warm_up_seconds))
        peak_per_s = await self.measure_peak()
        normal = await self.report_intervals("normal", self.light.run_open_loop(LIGHT_QUERIES_PER_S, 30))
        normal_p99_s = normal["light"]["p99_s"]
        if "excess" in self.arguments.cases:
            goodput_per_s = await self.run_overload("excess", self.heavy, self.arguments.multiple * peak_per_s, normal_p99_s)
            self.cluster.require(goodput_per_s >= 0.8 * peak_per_s, f"{goodput_per_s=} is at least 80% of {peak_per_s=}")
            await self.measure_peak()
        if "doubling" in self.arguments.cases:
            await self.run_doubling(peak_per_s, normal_p99_s)
        if "raw" in self.arguments.cases:
            await self.run_overload("raw", self.raw, self.arguments.raw_rate, normal_p99_s)

    async def run_doubling(self, peak_per_s: float, normal_p99_s: float) -> None:
        """Doubles the load until queries are refused, keeps it for two more intervals, and stops it."""
        rate_per_s = peak_per_s / 2
        while True:
            print_figures("doubling", offered_per_s=round(rate_per_s))
            summaries = await self.report_intervals("doubling", self.heavy.run_open_loop(rate_per_s, REPORT_INTERVAL_S))
            if {"refused", "unsent"} & summaries.get("heavy", {}).keys():
                break
            rate_per_s *= 2
        summaries = await self.report_intervals("refusing", self.heavy.run_open_loop(rate_per_s, 2 * REPORT_INTERVAL_S))
        answers_per_s = sum(summaries["heavy"].get(result, 0) for result in ("succeeded", "stale")) / (2 * REPORT_INTERVAL_S)
        require = self.cluster.require
        require(answers_per_s >= 0.8 * peak_per_s, f"doubling: {answers_per_s=} is at least 80% of {peak_per_s=}")
        for name, client in (("light", self.light), ("heavy", self.heavy)):
            await client.run_query()
            outcome = client.outcomes[-1]
            wait_s = round(outcome.end - outcome.start, 2)
            print_figures("next_query", user=name, result=outcome.result, wait_s=wait_s)
            require(outcome.result == "succeeded" and wait_s <= max(1, 2 * normal_p99_s), f"doubling: {name}'s next query is prompt")
            await self.report_intervals("doubling_drain", self.heavy.await_outcomes())

    async def measure_peak(self) -> float:
        start = time.monotonic()
        await self.report_intervals("peak", self.heavy.run_closed_loop(CONCURRENCY, 30))
        return float(summarize_outcomes(self.heavy.outcomes, start + 5, start + 30)["goodput_per_s"])

    async def run_overload(self, name: str, client: UserClient, rate_per_s: float, normal_p99_s: float) -> float:
        """Returns the goodput of all users."""
        print_figures(name, offered_per_s=round(rate_per_s))
        load = asyncio.gather(
            client.run_open_loop(rate_per_s, self.arguments.seconds),
            self.light.run_open_loop(LIGHT_QUERIES_PER_S, self.arguments.seconds),
        )
        summaries = await self.report_intervals(name, load)
        await self.report_intervals(name + "_drain", asyncio.gather(client.await_outcomes(), self.light.await_outcomes()))
        require = self.cluster.require
        require(any(each.result == "refused" for each in client.outcomes), f"{name}: the overloading user is refused")
        require(all(each.result == "succeeded" for each in self.light.outcomes), f"{name}: the other user gets fresh answers")
        p99_s = summaries["light"]["p99_s"]
        require(p99_s <= 2 * normal_p99_s, f"{name}: the other user's {p99_s=} is at most twice {normal_p99_s=}")
        return float(sum(summary["goodput_per_s"] for summary in summaries.values()))

    async def report_intervals(self, name: str, load: Awaitable[object]) -> Json:
        """Prints each interval and the total. Goodput per hub CPU second does not depend on the machine's other load."""
        task = asyncio.ensure_future(load)
        first = previous = self.sample_time()
        while not task.done():
            await asyncio.wait([task], timeout=REPORT_INTERVAL_S)
            status = await asyncio.to_thread(self.cluster.send_query_request, "coordinator-1", "/v1/status")
            latest = self.sample_time()
            backlog_ms = status.get("backlog_ms")
            self.print_interval(name, previous, latest, second=round(latest[0] - first[0]), backlog_ms=backlog_ms)
            previous = latest
        await task
        return self.print_interval(name + "_total", first, previous, peak_memory_mib=self.cluster.get_peak_memory_mib())

    def sample_time(self) -> tuple[float, float]:
        """Returns the monotonic time and the hubs' CPU time."""
        return time.monotonic(), sum(self.cluster.get_cpu_seconds(hub["name"]) for hub in self.cluster.get_nodes("hub"))

    def print_interval(self, name: str, start: tuple[float, float], end: tuple[float, float], **figures: object) -> Json:
        """Returns each user's summary."""
        clients = {"heavy": self.heavy, "light": self.light, "raw": self.raw}
        summaries = {
            user: summarize_outcomes(client.outcomes, start[0], end[0])
            for user, client in clients.items()
            if client.outcomes and client.outcomes[-1].end >= start[0]
        }
        answer_count = sum(summary.get("succeeded", 0) for summary in summaries.values())
        per_cpu_s = round(answer_count / max(end[1] - start[1], 0.01), 1)
        print_figures(name, **figures, goodput_per_hub_cpu_s=per_cpu_s, **summaries)
        results = {each.result for client in clients.values() for each in client.outcomes if each.end >= start[0]}
        errors = results - {"succeeded", "stale", "refused", "unsent"}
        self.cluster.require(not errors, f"{name}: every query is answered, or refused with Retry-After: {errors=}")
        return summaries


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--cases", nargs="*", choices=["excess", "doubling", "raw"], default=["excess", "raw"])
    parser.add_argument("--burst-size", type=int, default=2000)
    parser.add_argument("--distinct-count", type=int, default=2000, help="the workload's statements, which repeat")
    parser.add_argument("--warm-up-seconds", type=int, default=180)
    parser.add_argument("--multiple", type=float, default=10, help="the offered load, in units of the warm goodput")
    parser.add_argument("--raw-rate", type=float, default=20, help="raw-row queries a second")
    parser.add_argument("--seconds", type=int, default=180, help="the length of each overload")
    parser.add_argument("--mixed-rate", type=int, default=25_000, help="queries an hour of the mixed workload")
    parser.add_argument("--write-multiplier", type=int, default=100, help="scales the commit rate of a peak hour")
    parser.add_argument("--coordinator-cpus", help="separate CPUs for the coordinators, for taskset")
    arguments = parser.parse_args()
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    cluster = LocalCluster(arguments)
    with cluster.run_nodes({}):
        scenario = Scenario(cluster, arguments)
        # The replay is a further user, commits at every site, and checks a sample of its own answers.
        case_count = len(arguments.cases)
        duration_s = 120 + (arguments.warm_up_seconds + case_count * arguments.seconds if case_count else 0)
        options = [f"--rate={arguments.mixed_rate}", f"--write-multiplier={arguments.write_multiplier}"]
        replay = cluster.start_replay(f"--duration={duration_s}", "--sample=0.05", *options)
        try:
            asyncio.run(scenario.run_cases())
            cluster.require(replay.wait() == 0, "the replay's history check passes")
        finally:
            replay.kill()
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
