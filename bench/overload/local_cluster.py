"""What the overload scenarios add to the cluster driver: their options, queries and process sizes."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from cluster_driver import DEFAULT_LAUNCHER, ClusterDriver, Json, parse_settings, wait_until


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--data", type=Path, required=True, help="the output of carpool generate")
    parser.add_argument("--cpus", default=f"0-{min(4, os.cpu_count() or 1) - 1}", help="the nodes' CPUs, for taskset")
    parser.add_argument("--carpool", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")


def measure_wait_seconds(condition: Callable[[], bool], timeout_s: float) -> float | None:
    """Returns the seconds until condition held, or None after timeout_s."""
    start = time.monotonic()
    try:
        wait_until(condition, "a condition", timeout_s)
    except TimeoutError:
        return None
    return time.monotonic() - start


def print_figures(name: str, **figures: object) -> None:
    print(json.dumps({"case": name, **figures, "load_average": round(os.getloadavg()[0])}), flush=True)


class LocalCluster(ClusterDriver):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments.carpool, arguments.directory, arguments.data, arguments.cpus)
        self.settings = parse_settings(arguments.settings)
        self.misses: list[str] = []

    def require(self, condition: object, requirement: str) -> None:
        if not condition:
            self.misses.append(requirement)
            print_figures("not met", requirement=requirement)

    def get_exit_code(self) -> int:
        return 1 if self.misses else 0

    def start_nodes(self, settings: Mapping[str, object], *options: object) -> None:
        super().start_nodes({**settings, **self.settings}, *options)

    def confine_nodes(self, names: Iterable[str], cpus: str) -> None:
        for name in names:
            pid = self.get_pid(name)
            # A thread that ends meanwhile makes taskset fail.
            wait_until(lambda: subprocess.run(["taskset", "-apc", cpus, str(pid)], capture_output=True).returncode == 0, f"cpus={cpus}")

    def add_analysts(self, *names: str) -> list[str]:
        """Returns their tokens."""
        for name in names:
            self.run_command("set-user", name, "--role=analyst")
        tokens = {user["account"]["name"]: user["token"] for user in json.loads((self.directory / "users.json").read_text())["users"]}
        return [tokens[name] for name in names]

    def generate_distinct_queries(self, count: int, seed: int) -> list[str]:
        _, *queries = self.generate_trace("--workload=cold-burst", f"--burst-size={count}", f"--seed={seed}")
        return [query["sql"] for query in queries]

    def replay_workload(self, workload: str, *options: str) -> tuple[bool, Json]:
        """Returns whether the history check passed, and the report. The replay's text goes to standard error."""
        report_file = self.directory / f"{workload}.json"
        report_file.unlink(missing_ok=True)
        replay = self.start_replay(f"--workload={workload}", f"--report={report_file}", *options, output=sys.stderr)
        return replay.wait() == 0, json.loads(report_file.read_text())

    def get_cpu_seconds_by_node(self) -> dict[str, float]:
        return {node["name"]: self.get_cpu_seconds(node["name"]) for node in self.get_nodes()}

    def get_memory_mib(self, name: str, field: str = "VmRSS") -> int:
        """Returns a field of the process's status, or 0 if the node is not running."""
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.get_node(name)['pid']}/status").read_text().splitlines():
                if line.startswith(field + ":"):
                    return int(line.split()[1]) >> 10
        return 0

    def get_cpu_seconds(self, name: str) -> float:
        fields = Path(f"/proc/{self.get_node(name)['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_peak_memory_mib(self) -> dict[str, int]:
        return {node["name"]: self.get_memory_mib(node["name"], "VmHWM") for node in self.get_nodes()}

    def read_metric(self, name: str, prefix: str) -> float:
        """Returns the sum of the samples whose line starts with prefix."""
        lines = self.send_request(name, "/metrics", timeout_s=30)[1].splitlines()
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith(prefix))

    def count_link_bytes(self) -> int:
        return sum(self.get_json(name, "/v1/bytes")["transfer_bytes_sent"] for name in self.get_names("site"))

    def send_query_request(self, coordinator: str, path: str, body: Json = None) -> Json:
        """Returns the response's body, or one with an error if there is no response."""
        status, reply = self.send_request(coordinator, path, body, timeout_s=90)
        return reply if status != 0 else {"error": {"code": "", "message": reply}}

    def submit_query(self, sql: str, timeout_ms: int = 60_000, coordinator: str = "coordinator-1") -> Json:
        return self.send_query_request(coordinator, "/v1/queries", {"sql": sql, "timeout_ms": timeout_ms})

    def await_outcome(self, submission: Json, coordinator: str = "coordinator-1") -> Json:
        """Returns the first page, or a body with an error."""
        if "query_id" not in submission:
            return submission
        path = f"/v1/queries/{submission['query_id']}?wait_ms=60000"
        while (body := self.send_query_request(coordinator, path)).get("state") in ("queued", "running"):
            pass
        return body

    def run_query(self, sql: str, timeout_ms: int = 60_000, coordinator: str = "coordinator-1") -> Json:
        return self.await_outcome(self.submit_query(sql, timeout_ms, coordinator), coordinator)


def describe_outcome(outcome: Json) -> str:
    return str(outcome["error"]["code"] if outcome.get("error") else outcome["state"])
