"""A local cluster with shaped links, and the faults that can be injected into its nodes."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = Any
LINK_PROFILE = "bodega"


@dataclass(frozen=True)
class Environment:
    """What all scenarios of one invocation share."""

    launcher: Path
    directory: Path
    product_count: int
    lines_per_day: int
    burst_size: int
    sample_fraction: float
    seed: int

    def run_command(self, *arguments: object, variables: dict[str, str] | None = None) -> None:
        command = [str(self.launcher), *map(str, arguments)]
        result = subprocess.run(command, env=os.environ | (variables or {}), capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr[-2000:]}")


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Waited timeout_s={timeout_s} for {description}")
        time.sleep(0.05)


class Cluster:
    def __init__(self, environment: Environment, directory: Path, data_directory: Path) -> None:
        self.environment = environment
        self.directory = directory
        self.data_directory = data_directory

    def run_command(self, action: str, *arguments: object, variables: dict[str, str] | None = None) -> None:
        self.environment.run_command("cluster", action, "--directory", self.directory, *arguments, variables=variables)

    def read_file(self) -> Json:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_node(self, name: str) -> Json:
        return next(node for node in self.read_file()["nodes"] if node["name"] == name)

    def get_names(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.read_file()["nodes"] if role in (None, node["role"])]

    def send_request(self, name: str, path: str, body: Json = None, timeout_s: float = 10) -> tuple[int, Json]:
        """Returns the status and the body, which is text unless it is JSON. The status is 0 without a response."""
        request = urllib.request.Request(
            self.get_node(name)["http_url"] + path,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": "Bearer " + self.read_file()["token"], "Content-Type": "application/json"},
        )
        try:
            try:
                response = urllib.request.urlopen(request, timeout=timeout_s)
            except urllib.error.HTTPError as error:
                response = error
            with response:
                text = response.read().decode()
                return response.status, json.loads(text) if "json" in response.headers.get_content_type() else text
        except OSError as error:
            return 0, str(error)

    def get_json(self, name: str, path: str) -> Json:
        status, body = self.send_request(name, path, timeout_s=30)
        if status != 200:
            raise RuntimeError(f"GET {path} at {name} returned status={status}: {body}")
        return body

    def get_leader(self) -> str:
        return str(self.get_json("coordinator-1", "/v1/status")["leader"])

    def get_primary_hub(self, site_id: int) -> str:
        config = json.loads((self.directory / "nodes" / f"site-{site_id}" / "node.json").read_text())
        return str(config["topology"]["sites"][0]["hubs"][0])

    def get_link_bytes(self, name: str) -> int:
        """Returns the bytes that a site has sent and received."""
        totals = self.get_json(name, "/v1/bytes")
        return sum(totals[key] for key in ("transfer_bytes_sent", "control_bytes_sent", "bytes_received"))

    def kill(self, *names: str) -> None:
        pids = [self.get_node(name)["pid"] for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of {names}")

    def start(self, name: str, variables: dict[str, str] | None = None) -> None:
        self.run_command("start-node", name, variables=variables)

    def wait_until_healthy(self, name: str) -> None:
        wait_until(lambda: self.send_request(name, "/health")[0] == 200, f"the health of {name}")

    @contextmanager
    def pause(self, name: str) -> Iterator[None]:
        pid = self.get_node(name)["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    @contextmanager
    def shape_link(self, site_id: int, profile: str) -> Iterator[None]:
        self.run_command("shape", site_id, profile)
        try:
            yield
        finally:
            self.run_command("shape", site_id, LINK_PROFILE)

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.get_node(name)["data_directory"])

    def save_disk(self, name: str, image: str) -> None:
        """Copies the data directory of a stopped or paused node."""
        shutil.copytree(self.get_node(name)["data_directory"], self.directory / "images" / image)

    def restore_disk(self, name: str, image: str) -> None:
        self.wipe_disk(name)
        shutil.move(self.directory / "images" / image, self.get_node(name)["data_directory"])


def is_running(pid: int) -> bool:
    """A zombie has released its files and ports once it has a single thread."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)


@contextmanager
def start_cluster(
    environment: Environment, name: str, min_lines_per_day: int = 0, settings: Sequence[str] = ()
) -> Iterator[Cluster]:
    """Starts 3 coordinators, 3 hubs, the head office, the stores 1 to 4 and the warehouse 5. It keeps the logs."""
    lines_per_day = max(min_lines_per_day, environment.lines_per_day)
    data_directory = environment.directory / f"data-{lines_per_day}"
    if not data_directory.exists():
        environment.run_command(
            *("generate", "--directory", data_directory, "--stores", 4, "--warehouses", 1),
            *("--products", environment.product_count, "--lines-per-day", lines_per_day, "--seed", environment.seed),
        )
    cluster = Cluster(environment, environment.directory / name, data_directory)
    cluster.run_command(
        *("up", "--schema", data_directory / "schema.sql", "--data", data_directory, "--hubs", 3),
        *("--wan", LINK_PROFILE, "--set", "hub.threads=2", "--set", "retention.worker_count=4"),
        *(f"--set={setting}" for setting in settings),
    )
    try:
        yield cluster
    finally:
        cluster.run_command("down")
        shutil.rmtree(cluster.directory / "nodes")
