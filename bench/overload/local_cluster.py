"""A cluster on this machine, driven through the carpool command and the HTTP API."""

from __future__ import annotations

import argparse
import contextlib
import http.client
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]


@dataclass(frozen=True)
class Response:
    """An HTTP response. The status is 0 when none arrived."""

    status: int
    text: str
    retry_after: str | None = None

    def parse_json(self) -> Json:
        body: Json = json.loads(self.text)
        return body


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--data", type=Path, required=True, help="the output of carpool generate")
    parser.add_argument("--cpus", default=f"0-{min(4, os.cpu_count() or 1) - 1}", help="the nodes' CPUs, for taskset")
    parser.add_argument("--carpool", type=Path, default=Path(__file__).resolve().parents[2] / "bin" / "carpool")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")


def wait_until(condition: Callable[[], bool], timeout_s: float) -> float | None:
    """Returns the seconds until condition held, or None after timeout_s."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > timeout_s:
            return None
        time.sleep(0.2)
    return time.monotonic() - start


def print_figures(name: str, **figures: object) -> None:
    print(json.dumps({"case": name, **figures, "load_average": round(os.getloadavg()[0])}), flush=True)


class LocalCluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.directory: Path = arguments.directory.resolve()
        self.data_directory: Path = arguments.data.resolve()
        self.cluster_file = self.directory / "cluster.json"
        self.carpool: Path = arguments.carpool
        self.cpus: str = arguments.cpus
        self.settings: list[str] = arguments.settings

    @contextlib.contextmanager
    def run_nodes(self, settings: Mapping[str, object], *options: str) -> Iterator[None]:
        assignments = [f"{key}={value}" for key, value in settings.items()] + self.settings
        try:
            self.run_cluster_command(
                "up",
                f"--schema={self.data_directory / 'schema.sql'}",
                f"--data={self.data_directory}",
                *(f"--set={assignment}" for assignment in assignments),
                *options,
            )
            yield
        finally:
            self.run_cluster_command("down")

    def run_cluster_command(self, command: str, *arguments: str) -> None:
        prefix = ["taskset", "-c", self.cpus, str(self.carpool), "cluster", command]
        subprocess.run([*prefix, f"--directory={self.directory}", *arguments], check=True)

    def add_analysts(self, *names: str) -> list[str]:
        """Restarts the cluster with these users, and returns their tokens."""
        self.run_cluster_command("down")
        topology_file = self.directory / "topology.json"
        users = [{"name": name, "role": "analyst"} for name in names]
        topology_file.write_text(json.dumps({**json.loads(topology_file.read_text()), "users": users}))
        self.run_cluster_command("configure", f"--topology={topology_file}")
        self.run_cluster_command("up")
        return [user["token"] for user in json.loads((self.directory / "users.json").read_text())["users"][1:]]

    def generate_distinct_queries(self, count: int, seed: int) -> list[str]:
        trace_file = self.directory / f"trace-{seed}.jsonl"
        options = [f"--data={self.data_directory}", f"--output={trace_file}", f"--burst-size={count}", f"--seed={seed}"]
        subprocess.run([str(self.carpool), "workload", "--workload=cold-burst", *options], check=True)
        return [json.loads(line)["sql"] for line in trace_file.read_text().splitlines()[1:]]

    def start_replay(self, *options: str) -> subprocess.Popen[bytes]:
        command = [str(self.carpool), "replay", f"--cluster={self.cluster_file}", f"--data={self.data_directory}"]
        return subprocess.Popen([*command, *options])

    def get_nodes(self, role: str | None = None) -> list[Json]:
        return [node for node in json.loads(self.cluster_file.read_text())["nodes"] if role in (None, node["role"])]

    def get_node(self, name: str) -> Json:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def get_token(self) -> str:
        return str(json.loads(self.cluster_file.read_text())["token"])

    def is_running(self, name: str) -> bool:
        """Process ids are reused, so the command line must name this cluster."""
        try:
            return str(self.directory).encode() in Path(f"/proc/{self.get_node(name)['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        if self.is_running(name):
            os.kill(self.get_node(name)["pid"], signal_number)

    def kill_node(self, name: str) -> None:
        self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not self.is_running(name), 30)
        time.sleep(1)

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

    def send_request(self, name: str, method: str, path: str, body: Json | None = None) -> Response:
        connection = http.client.HTTPConnection(urlsplit(self.get_node(name)["http_url"]).netloc, timeout=90)
        try:
            payload = None if body is None else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.get_token()}"})
            response = connection.getresponse()
            return Response(response.status, response.read().decode(), response.getheader("Retry-After"))
        except (OSError, http.client.HTTPException) as error:
            return Response(0, json.dumps({"error": {"code": "", "message": repr(error)}}))
        finally:
            connection.close()

    def read_metric(self, name: str, prefix: str) -> float:
        """Returns the sum of the samples whose line starts with prefix."""
        lines = self.send_request(name, "GET", "/metrics").text.splitlines()
        return sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith(prefix))

    def count_link_bytes(self) -> int:
        ledgers = [self.send_request(site["name"], "GET", "/v1/bytes") for site in self.get_nodes("site")]
        return sum(int(ledger.parse_json()["transfer_bytes_sent"]) for ledger in ledgers)

    def submit_query(self, sql: str, timeout_ms: int = 60_000, coordinator: str = "coordinator-1") -> Response:
        return self.send_request(coordinator, "POST", "/v1/queries", {"sql": sql, "timeout_ms": timeout_ms})

    def await_outcome(self, submission: Response, coordinator: str = "coordinator-1") -> Json:
        """Returns the first page, or a body with an error."""
        body = submission.parse_json()
        if submission.status != 202:
            return body
        path = f"/v1/queries/{body['query_id']}?wait_ms=60000"
        while (body := self.send_request(coordinator, "GET", path).parse_json()).get("state") in ("queued", "running"):
            pass
        return body

    def run_query(self, sql: str, timeout_ms: int = 60_000, coordinator: str = "coordinator-1") -> Json:
        return self.await_outcome(self.submit_query(sql, timeout_ms, coordinator), coordinator)
