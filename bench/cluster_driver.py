"""Controls a cluster through the carpool command and the HTTP API. Every tool under bench/ builds on it."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any, TextIO

Json = Any

DEFAULT_LAUNCHER = Path(__file__).resolve().parents[1] / "bin" / "carpool"


def parse_settings(assignments: Iterable[str]) -> dict[str, str]:
    settings: dict[str, str] = {}
    for assignment in assignments:
        key, separator, settings[key] = assignment.partition("=")
        if not separator:
            raise ValueError(f"setting={assignment} does not have the form KEY=VALUE")
    return settings


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120, interval_s: float = 0.05) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Waited timeout_s={timeout_s} for {description}")
        time.sleep(interval_s)


def is_running(pid: int) -> bool:
    """A zombie has released its files and ports once it has a single thread."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)


def is_node_process(pid: int, node_directory: Path) -> bool:
    """Process ids are reused, so the command line must name the node's directory."""
    try:
        return f"{node_directory}/".encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


class ClusterDriver:
    """The HTTP methods work for any cluster. Those that start, signal or wipe nodes need a cluster on this machine."""

    def __init__(self, launcher: Path, directory: Path, data_directory: Path | None = None, cpus: str | None = None) -> None:
        """cpus is a list for taskset, to which the nodes that this driver starts are confined."""
        self.launcher = launcher.resolve()
        self.directory = directory.resolve()
        self.data_directory = (data_directory or directory / "data").resolve()
        self.cluster_file = self.directory / "cluster.json"
        self.cpus = cpus
        # A command that runs each carpool command, which it gets as its last arguments.
        self.wrapper: list[str] = []

    def run_carpool(self, *arguments: object, variables: dict[str, str] | None = None, cpus: str | None = None) -> None:
        command = [*self.wrapper, *(("taskset", "-c", cpus) if cpus else ()), str(self.launcher), *map(str, arguments)]
        result = subprocess.run(command, env=os.environ | (variables or {}), capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr[-2000:]}")

    def run_command(self, action: str, *arguments: object, variables: dict[str, str] | None = None) -> None:
        """Runs `carpool cluster ACTION` on this cluster's directory."""
        self.run_carpool("cluster", action, "--directory", self.directory, *arguments, variables=variables, cpus=self.cpus)

    def start_nodes(self, settings: Mapping[str, object], *options: object) -> None:
        self.run_command("up", *options, *(f"--set={key}={value}" for key, value in settings.items()))

    @contextmanager
    def run_nodes(self, settings: Mapping[str, object], *options: object, schema_file: Path | None = None) -> Iterator[None]:
        """Creates the cluster from data_directory, and stops it at the end."""
        schema_file = schema_file or self.data_directory / "schema.sql"
        try:
            self.start_nodes(settings, "--schema", schema_file, "--data", self.data_directory, *options)
            yield
        finally:
            if self.cluster_file.exists():
                self.run_command("down")

    def start_replay(self, *options: object, output: TextIO | None = None) -> subprocess.Popen[bytes]:
        command = [self.launcher, "replay", "--cluster", self.cluster_file, "--data", self.data_directory, *options]
        return subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)

    def generate_trace(self, *options: object) -> list[Json]:
        """Returns the header and the queries that `carpool workload` writes."""
        file = self.directory / "generated.trace.jsonl"
        self.run_carpool("workload", "--data", self.data_directory, "--output", file, *options)
        return [json.loads(line) for line in file.read_text().splitlines()]

    def read_file(self) -> Json:
        return json.loads(self.cluster_file.read_text())

    def get_nodes(self, role: str | None = None) -> list[Json]:
        return [node for node in self.read_file()["nodes"] if role in (None, node["role"])]

    def get_node(self, name: str) -> Json:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def get_names(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.get_nodes(role)]

    @cached_property
    def tls_context(self) -> ssl.SSLContext | None:
        ca_file = self.read_file()["ca_file"]
        return ssl.create_default_context(cafile=self.directory / ca_file) if ca_file else None

    def send_request(
        self, name: str, path: str, body: Json = None, timeout_s: float = 10, method: str | None = None
    ) -> tuple[int, Json]:
        """Returns the status and the body, which is text unless it is JSON. The status is 0 without a response."""
        request = urllib.request.Request(
            self.get_node(name)["http_url"] + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": "Bearer " + self.read_file()["token"], "Content-Type": "application/json"},
            method=method,
        )
        try:
            try:
                response = urllib.request.urlopen(request, timeout=timeout_s, context=self.tls_context)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                text = response.read().decode()
                return response.status, json.loads(text) if "json" in response.headers.get_content_type() else text
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)

    def get_json(self, name: str, path: str) -> Json:
        status, body = self.send_request(name, path, timeout_s=30)
        if status != 200:
            raise RuntimeError(f"GET {path} at {name} returned status={status}: {body}")
        return body

    def read_metrics(self, name: str) -> dict[str, float]:
        """Returns the value of each sample, by its name with its labels."""
        lines = [line for line in self.get_json(name, "/metrics").splitlines() if line and not line.startswith("#")]
        return {sample: float(value) for sample, value in (line.rsplit(" ", 1) for line in lines)}

    def get_link_bytes(self, name: str) -> int:
        """Returns the bytes that a site has sent and received."""
        totals = self.get_json(name, "/v1/bytes")
        return sum(totals[key] for key in ("transfer_bytes_sent", "control_bytes_sent", "bytes_received"))

    def get_pid(self, name: str) -> int:
        pid = int(self.get_node(name)["pid"])
        if not is_node_process(pid, self.directory / "nodes" / name):
            raise ProcessLookupError(f"{name} is not running: pid={pid}")
        return pid

    def kill(self, *names: str) -> None:
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of {names}")

    def start(self, name: str, variables: dict[str, str] | None = None) -> None:
        self.run_command("start-node", name, variables=variables)

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.get_node(name)["data_directory"])

    def is_healthy(self, name: str) -> bool:
        return self.send_request(name, "/health")[0] == 200

    def wait_until_healthy(self, name: str) -> None:
        wait_until(lambda: self.is_healthy(name), f"the health of {name}")

    @contextmanager
    def pause(self, name: str) -> Iterator[None]:
        pid = self.get_pid(name)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
