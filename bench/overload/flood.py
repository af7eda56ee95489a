#!/usr/bin/env python3
"""Compares one user's waits with and without another user's flood of heavy queries.

The first user sends 5 repeated dashboards and one new query for a store and a day each second, while the stores commit. Its
answers are checked. The script prints one JSON line for each phase, and exits with 1 if a target is missed.
"""

import argparse
import asyncio
import datetime
import itertools
import json
import random
import sys
import time
from collections.abc import Iterator

from load_generator import UserClient, summarize_outcomes
from local_cluster import Json, LocalCluster, add_cluster_arguments, parse_settings, print_figures

DASHBOARD_COUNT = 25
DASHBOARDS_PER_S = 5
# The replay reports the waits of each class, so the two kinds of query get one each.
CLASSES = {"dashboards": "roll-up", "new_queries": "distinct"}

HEAVY_QUERIES = [
    """SELECT a.product_id, b.product_id, count(*) AS n FROM sales a
    JOIN sales b ON b.site_id = a.site_id AND b.receipt_id = a.receipt_id AND b.product_id > a.product_id
    WHERE a.sale_date >= DATE '{date}' AND a.net_amount > {amount} GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10""",
    """SELECT customer_id, count(DISTINCT product_id) AS n FROM sales
    WHERE sale_date >= DATE '{date}' AND net_amount > {amount} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10""",
    """SELECT avg(gap) FROM (SELECT net_amount - lag(net_amount) OVER (PARTITION BY customer_id ORDER BY sold_at, line_number) AS gap
    FROM sales WHERE sale_date >= DATE '{date}' AND net_amount > {amount}) t""",
]


class Scenario:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.random = random.Random(1)
        self.chain = json.loads((arguments.data / "chain.json").read_text())["chain"]
        _, *trace = cluster.generate_trace("--workload=dashboards", "--duration=60")
        self.dashboards = list({query["sql"]: query for query in trace if query["class"] == "roll-up"})[:DASHBOARD_COUNT]
        self.heavy_token = cluster.add_analysts("heavy")[0]
        self.heavy = self.create_heavy_client()

    def create_heavy_client(self) -> UserClient:
        urls = [node["http_url"] for node in self.cluster.get_nodes("coordinator")]
        return UserClient(urls, self.heavy_token, self.generate_heavy_queries(), timeout_ms=self.arguments.timeout_seconds * 1000)

    def choose_date(self, min_age_days: int) -> datetime.date:
        age = datetime.timedelta(self.random.randrange(min_age_days, self.chain["day_count"]))
        return datetime.date.fromisoformat(self.chain["end_date"]) - age

    def generate_heavy_queries(self) -> Iterator[str]:
        for index, text in enumerate(itertools.cycle(HEAVY_QUERIES)):
            yield text.format(date=self.choose_date(self.chain["day_count"] // 2), amount=index / 1000)

    def create_new_query(self) -> str:
        return (
            f"SELECT channel, sum(net_amount) FROM sales WHERE site_id = {self.random.randint(1, self.chain['store_count'])} "
            f"AND sale_date = DATE '{self.choose_date(0)}' AND quantity > {self.random.randrange(3000) / 1000} GROUP BY 1 ORDER BY 1"
        )

    def replay_queries(self, duration_s: int) -> Json:
        """Returns the replay's report."""
        lines: list[Json] = [{"format": "carpool-trace", "format_version": 1}]
        for index in range(duration_s * (DASHBOARDS_PER_S + 1)):
            kind = "dashboards" if index % (DASHBOARDS_PER_S + 1) else "new_queries"
            sql = self.random.choice(self.dashboards) if kind == "dashboards" else self.create_new_query()
            lines.append({"time_ms": index * 1000 // (DASHBOARDS_PER_S + 1), "template": kind, "class": CLASSES[kind], "sql": sql})
        trace_file = self.cluster.directory / "flood.trace.jsonl"
        trace_file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        report_file = self.cluster.directory / "flood.json"
        self.cluster.start_replay(f"--trace={trace_file}", f"--report={report_file}", "--skip-check", output=sys.stderr).wait()
        return json.loads(report_file.read_text())

    async def run_flood(self) -> Json:
        """The flood starts once the other user's queries arrive, so that their waits include its onset."""
        admitted_count = self.count_admitted_queries()
        replay = asyncio.create_task(asyncio.to_thread(self.replay_queries, self.arguments.seconds))
        while self.count_admitted_queries() == admitted_count:
            await asyncio.sleep(0.2)
        start = time.monotonic()
        await self.heavy.run_open_loop(self.arguments.rate, self.arguments.seconds)
        report = await replay
        await self.heavy.await_outcomes()
        print_figures("flooding user", **summarize_outcomes(self.heavy.outcomes, start, time.monotonic()))
        return report

    def count_admitted_queries(self) -> float:
        return sum(self.cluster.read_metric(name, "carpool_queries_admitted") for name in self.cluster.get_names("coordinator"))

    def copy_columns(self) -> None:
        """A flood of the hubs needs them to hold the columns that both users read."""
        columns = ("product_id", "receipt_id", "customer_id", "sold_at", "line_number", "net_amount", "quantity", "channel")
        outcome = self.cluster.run_query(f"SELECT {', '.join(f'max({name})' for name in columns)} FROM sales", timeout_ms=600_000)
        self.cluster.require(outcome.get("state") == "succeeded", "The hubs copy the columns")

    def run_phases(self) -> None:
        if self.arguments.materialization == "always":
            self.copy_columns()
        self.replay_queries(self.arguments.warm_up_seconds)
        for prefix, cpus in parse_settings(self.arguments.pin).items():
            self.cluster.confine_nodes([name for name in self.cluster.get_names() if name.startswith(prefix)], cpus)
        normal = self.summarize_report("no flood", self.replay_queries(self.arguments.seconds))
        flooded = self.summarize_report("flood", asyncio.run(self.run_flood()))
        for kind in CLASSES:
            limit_ms = max(2 * normal[kind]["p99"], normal[kind]["p99"] + 200)
            self.cluster.require(flooded[kind]["p99"] <= limit_ms, f"The p99 of {kind} is at most {limit_ms} ms")
        self.check_history()
        self.check_limit()

    def summarize_report(self, name: str, report: Json) -> Json:
        waits_ms = {kind: report["waits_ms"][query_class] for kind, query_class in CLASSES.items()}
        print_figures(name, waits_ms=waits_ms, refused=report["refused_count"], failures=report["failure_counts"])
        self.cluster.require(report["answer_count"] == report["query_count"], f"{name}: every query is answered")
        self.cluster.require(report["refused_count"] + report["stale_count"] == 0, f"{name}: no query is refused or stale")
        return waits_ms

    def check_history(self) -> None:
        history_file = self.cluster.directory / "history.jsonl"
        self.cluster.run_carpool("check-history", f"--history={history_file}", f"--data={self.arguments.data}", "--sample=0.2")
        records = self.cluster.get_json("coordinator-1", "/v1/history?user=heavy&limit=1000")["records"]
        totals = {name: sum(record.get(name) or 0 for record in records) for name in ("hub_cpu_ms", "site_cpu_ms", "bytes")}
        print_figures("cost of the flood", query_count=len(records), **totals)
        self.cluster.require(totals["hub_cpu_ms"] + totals["site_cpu_ms"] > 0, "The history has the flood's CPU time")

    def check_limit(self) -> None:
        self.cluster.run_command("set-user", "heavy", "--role=analyst", "--set=carpool.max_query_cpu_ms=10")
        client = self.create_heavy_client()
        asyncio.run(client.run_query())
        self.cluster.require(client.outcomes[0].result == "54000", "A query fails at its user's limit on CPU time")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--materialization", default="adaptive", help="always floods the hubs, and never the sites")
    parser.add_argument("--rate", type=float, default=10, help="the heavy queries of each second")
    parser.add_argument("--seconds", type=int, default=60, help="the length of each phase")
    parser.add_argument("--timeout-seconds", type=int, default=90, help="the timeout of a heavy query")
    parser.add_argument("--warm-up-seconds", type=int, default=60)
    parser.add_argument("--pin", action="append", default=[], metavar="PREFIX=CPUS", help="confines the nodes whose names start so")
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments)
    with cluster.run_nodes({"retention.materialization": arguments.materialization}, "--hubs=2"):
        Scenario(cluster, arguments).run_phases()
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
