#!/usr/bin/env python3
"""Follows one dense store's PostgreSQL through the first copy, a bulk update and a new copy, while tills commit and queries run.

Every answer is compared with PostgreSQL's at its version. The store is generated and loaded unless an earlier run has left it
in --data and --database. With --cgroup, the site's memory, including its page cache, is limited to --site-memory-mib.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import random
import shutil
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

from local_cluster import Json, LocalCluster, add_cluster_arguments, print_figures, wait_until
from store_database import StoreDatabase

SITE = "site-1"
HUB = "hub-1"
PRODUCT_COUNT = 40_000
TIMEOUT_S = 4 * 3600
END_DATE = date(2026, 12, 30)
HISTORY = f"sale_date <= '{END_DATE}'"
TILL_DATE = END_DATE + timedelta(days=1)
TILL_SQL = f"SELECT count(*) FROM sales WHERE sale_date = '{TILL_DATE}'"
DAILY_SQL = f"SELECT sale_date, channel, count(*), sum(net_amount), sum(cost_amount) FROM sales WHERE {HISTORY} GROUP BY 1, 2"
PRODUCT_SQL = f"SELECT product_id, count(*), sum(cost_amount) FROM sales WHERE {HISTORY} AND product_id %s GROUP BY 1"


@dataclass(frozen=True)
class Answer:
    sql: str
    submitted_at_s: float
    wait_s: float
    outcome: Json


def get_micros() -> int:
    return time.time_ns() // 1000


class SiteMemory:
    """Samples the site's memory, and confines it to a new cgroup if one is given."""

    def __init__(self, cluster: LocalCluster, cgroup: Path | None, limit_mib: int) -> None:
        self.cluster = cluster
        self.cgroup = cgroup
        self.peak_anonymous_mib = 0
        self.peak_resident_mib = 0
        if cgroup:
            cgroup.mkdir()
            limit_file = next(file for file in (cgroup / "memory.max", cgroup / "memory.limit_in_bytes") if file.exists())
            limit_file.write_text(str(limit_mib << 20))

    def confine_site(self) -> None:
        if self.cgroup:
            (self.cgroup / "cgroup.procs").write_text(str(self.cluster.get_pid(SITE)))

    def sample(self) -> None:
        self.peak_anonymous_mib = max(self.peak_anonymous_mib, self.cluster.get_memory_mib(SITE, "RssAnon"))
        self.peak_resident_mib = max(self.peak_resident_mib, self.cluster.get_memory_mib(SITE))

    def close(self) -> None:
        if self.cgroup:
            self.cgroup.rmdir()


class Scenario:
    def __init__(self, cluster: LocalCluster, database: StoreDatabase, memory: SiteMemory, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.database = database
        self.memory = memory
        self.arguments = arguments
        self.random = random.Random(1)
        self.answers: list[Answer] = []
        # Each till transaction's commit time lies between the entries of these lists, in microseconds.
        self.till_start_micros: list[int] = []
        self.till_end_micros: list[int] = []
        self.update_micros = (sys.maxsize, sys.maxsize)
        self.site_pid = 0
        self.normal_wait_s = 0.0

    def read_expected_rows(self) -> dict[str, list[list[str]]]:
        expected = {PRODUCT_SQL % f"= {row[0]}": [row] for row in self.database.query_rows(PRODUCT_SQL % "> 0")}
        return expected | {DAILY_SQL: sorted(self.database.query_rows(DAILY_SQL))}

    def commit_sale(self) -> None:
        receipt_id = 10**15 + len(self.till_start_micros)
        self.till_start_micros.append(get_micros())
        self.database.execute(f"INSERT INTO sales VALUES (1, {receipt_id}, 1, '{TILL_DATE}', now(), 1, NULL, NULL, 'till', 1, 2, 0, 1)")
        self.till_end_micros.append(get_micros())

    def run_query(self, sql: str) -> None:
        submitted_at_s = time.monotonic()
        outcome = self.cluster.run_query(sql, timeout_ms=3_600_000)
        self.answers.append(Answer(sql, submitted_at_s, time.monotonic() - submitted_at_s, outcome))

    @contextlib.contextmanager
    def repeat_action(self, action: Callable[[], object], interval_s: float) -> Iterator[None]:
        stopped = threading.Event()

        def repeat() -> None:
            while not stopped.wait(interval_s):
                action()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(repeat)
            try:
                yield
            finally:
                stopped.set()
            future.result()

    @contextlib.contextmanager
    def run_phase(self, name: str, has_queries: bool = True) -> Iterator[dict[str, object]]:
        """Submits a query every second, whatever the waits, and prints the phase's figures with those added to the dictionary."""
        self.memory.peak_anonymous_mib = self.memory.peak_resident_mib = 0
        figures: dict[str, object] = {}
        first_index, start_s = len(self.answers), time.monotonic()
        templates = itertools.cycle((DAILY_SQL, TILL_SQL, PRODUCT_SQL))

        def submit_query() -> None:
            if has_queries:
                executor.submit(self.run_query, next(templates).replace("%s", f"= {self.random.randint(1, PRODUCT_COUNT)}"))

        with self.repeat_action(self.memory.sample, 0.2), ThreadPoolExecutor(2000) as executor, self.repeat_action(submit_query, 1):
            yield figures
        if answers := self.answers[first_index:]:
            waits_s = sorted(round(answer.wait_s, 2) for answer in answers)
            figures |= {"queries": len(answers), "stale": sum(bool(answer.outcome.get("stale")) for answer in answers)}
            figures["wait_s"] = {"p50": statistics.median_low(waits_s), "p90": waits_s[len(waits_s) * 9 // 10], "max": waits_s[-1]}
        print_figures(
            name,
            duration_s=round(time.monotonic() - start_s),
            **figures,
            site_anonymous_mib=self.memory.peak_anonymous_mib,
            site_resident_mib=self.memory.peak_resident_mib,
            hub_peak_mib=self.cluster.get_memory_mib(HUB, "VmHWM"),
        )
        self.cluster.require(self.memory.peak_anonymous_mib <= self.arguments.site_memory_mib, f"the site's memory in {name}")

    def wait_for_site(self, condition: Callable[[], object], description: str) -> None:
        def check_condition() -> object:
            if self.cluster.get_pid(SITE) != self.site_pid:
                raise ProcessLookupError(f"{SITE} has restarted")
            return condition()

        wait_until(check_condition, description, TIMEOUT_S, 1)

    def wait_for_current_answer(self) -> None:
        """Waits for an answer that has every commit before this call."""
        micros = get_micros()
        self.wait_for_site(lambda: self.answers and self.answers[-1].outcome.get("snapshot_version", 0) >= micros, "a current answer")

    def is_site_idle(self) -> bool:
        cpu_before_s = self.cluster.get_cpu_seconds(SITE)
        time.sleep(10)
        return self.cluster.get_cpu_seconds(SITE) - cpu_before_s < 6

    def measure_steady_waits(self, name: str) -> None:
        with self.run_phase(f"{name}: background work"):
            self.wait_for_site(self.is_site_idle, "the end of the site's background work")
        first_index = len(self.answers)
        with self.run_phase(f"{name}: steady"):
            time.sleep(self.arguments.steady_duration)
        answers = self.answers[first_index:]
        wait_s = statistics.quantiles([answer.wait_s for answer in answers], n=10)[-1]
        self.normal_wait_s = self.normal_wait_s or wait_s
        self.cluster.require(wait_s <= 2 * self.normal_wait_s + 0.5, f"normal waits after the {name}")
        self.cluster.require(not any(answer.outcome.get("stale") for answer in answers), f"no stale answer after the {name}")

    def start_cluster(self) -> None:
        """The nodes start with the site's JVM options. The site gets its own CPUs and memory before it has copied much."""
        data = self.cluster.data_directory
        options = [f"--schema={data / 'schema.sql'}", f"--data={data}", "--coordinators=1", "--hubs=1"]
        options += [f"--set={key}={value}" for key, value in ({"source.1": self.database.url} | self.cluster.settings).items()]
        variables = {"CARPOOL_JAVA_OPTIONS": f"-Xmx{self.arguments.site_memory_mib // 4}m -XX:ActiveProcessorCount=2"}
        with ThreadPoolExecutor(1) as executor:
            started = executor.submit(self.cluster.run_command, "up", *options, variables=variables)
            wait_until(lambda: started.done() or (self.cluster.cluster_file.exists() and self.cluster.get_node(SITE).get("pid")), SITE)
            if started.done():
                started.result()
            wait_until(lambda: self.cluster.get_memory_mib(SITE) > 32, "the site's JVM")
            self.site_pid = self.cluster.get_pid(SITE)
            self.memory.confine_site()
            self.cluster.confine_nodes([SITE], self.arguments.site_cpus)
            with self.run_phase("first copy", has_queries=False):
                started.result()
        self.cluster.kill(HUB)
        self.cluster.start(HUB, {"CARPOOL_JAVA_OPTIONS": "-Xmx3g"})
        self.cluster.wait_until_healthy(HUB)

    def update_rows(self) -> None:
        first_date = END_DATE - timedelta(days=60)
        last_date = first_date + timedelta(days=self.arguments.updated_rows // self.arguments.lines_per_day)
        with self.run_phase("update") as figures:
            with self.database.connect() as connection, connection.transaction():
                sql = f"UPDATE sales SET cost_amount = cost_amount + 0.01 WHERE sale_date BETWEEN '{first_date}' AND '{last_date}'"
                figures["rows"] = connection.execute(sql).rowcount
                start_micros = get_micros()
            self.update_micros = (start_micros, get_micros())
            self.wait_for_current_answer()
            figures["commit_to_answer_s"] = round((get_micros() - start_micros) / 1e6)

    def copy_again(self) -> None:
        with self.run_phase("new copy"):
            self.database.drop_slots()
            self.wait_for_current_answer()

    def check_answers(self, old_rows: dict[str, list[list[str]]], new_rows: dict[str, list[list[str]]]) -> None:
        for answer in self.answers:
            if answer.outcome.get("state") != "succeeded":
                self.cluster.require(False, f"an answer to {answer.sql}: {answer.outcome}")
                continue
            version = answer.outcome["snapshot_version"]
            if answer.sql == TILL_SQL:
                counts = range(bisect.bisect(self.till_end_micros, version), bisect.bisect(self.till_start_micros, version) + 1)
                candidates = [[[str(count)]] for count in counts]
            else:
                candidates = [old_rows.get(answer.sql, [])] if version <= self.update_micros[1] else []
                candidates += [new_rows.get(answer.sql, [])] if version >= self.update_micros[0] else []
            rows = sorted([str(value) for value in row] for row in answer.outcome["rows"])
            self.cluster.require(rows in candidates, f"PostgreSQL's rows for {answer.sql} at version={version}: {json.dumps(rows)[:300]}")
        print_figures("answers", compared=len(self.answers), till_commits=len(self.till_end_micros))

    def run(self) -> None:
        self.database.drop_slots()
        self.database.execute(f"DELETE FROM sales WHERE sale_date = '{TILL_DATE}'")
        old_rows = self.read_expected_rows()
        self.start_cluster()
        with self.repeat_action(self.commit_sale, 0.2):
            self.measure_steady_waits("first copy")
            self.update_rows()
            self.measure_steady_waits("update")
            self.copy_again()
            self.measure_steady_waits("new copy")
        self.check_answers(old_rows, self.read_expected_rows())


def load_store(cluster: LocalCluster, database: StoreDatabase, arguments: argparse.Namespace) -> None:
    """Leaves only the head office's files in the data directory."""
    data = cluster.data_directory
    if not (data / "chain.json").exists():
        sizes = [f"--days={arguments.days}", f"--lines-per-day={arguments.lines_per_day}", f"--products={PRODUCT_COUNT}"]
        cluster.run_carpool("generate", f"--directory={data}", f"--end-date={END_DATE}", "--stores=1", "--warehouses=1", *sizes)
    home = cluster.launcher.parents[1]
    database.create(data / "schema.sql", data / "site_1/sales.parquet", home if (home / "lib").exists() else home / "cli/target/carpool")
    for directory in data.glob("site_[12]"):
        shutil.rmtree(directory)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--database", type=Path, required=True, help="PostgreSQL's data directory")
    parser.add_argument("--postgres-bin", type=Path, default=max(Path("/usr/lib/postgresql").glob("*/bin"), default=None))
    parser.add_argument("--port", type=int, default=15432)
    parser.add_argument("--site-cpus", default="4,5", help="the site's CPUs, for taskset")
    parser.add_argument("--site-memory-mib", type=int, default=4096)
    parser.add_argument("--cgroup", type=Path, help="the path of a new memory cgroup for the site")
    parser.add_argument("--days", type=int, default=730)
    parser.add_argument("--lines-per-day", type=int, default=300_000)
    parser.add_argument("--updated-rows", type=int, default=10_000_000)
    parser.add_argument("--steady-duration", type=int, default=60, help="in seconds")
    arguments = parser.parse_args()
    if "JAVA_HOME" not in os.environ:
        parser.error("JAVA_HOME is not set: run `source bin/find-java.sh`")
    cluster = LocalCluster(arguments)
    database = StoreDatabase(arguments.database, arguments.postgres_bin, arguments.port, arguments.cpus)
    if not database.directory.exists():
        load_store(cluster, database, arguments)
    with contextlib.ExitStack() as stack:
        database.start()
        stack.callback(database.stop)
        memory = stack.enter_context(contextlib.closing(SiteMemory(cluster, arguments.cgroup, arguments.site_memory_mib)))
        stack.callback(lambda: cluster.cluster_file.exists() and cluster.run_command("down"))
        Scenario(cluster, database, memory, arguments).run()
    return cluster.get_exit_code()


if __name__ == "__main__":
    sys.exit(main())
