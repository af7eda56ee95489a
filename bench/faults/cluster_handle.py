"""Drives the nodes of a cluster on this machine. The scenarios in bench/overload use it too."""

import abc
import http.client
import json
import os
import signal
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = Any


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"Waited timeout_s={timeout_s} for {description}")
        time.sleep(0.05)


def is_running(pid: int) -> bool:
    """A zombie has released its files and ports once it has a single thread."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)


class ClusterHandle(abc.ABC):
    def __init__(self, directory: Path, data_directory: Path) -> None:
        self.directory = directory
        self.data_directory = data_directory

    @abc.abstractmethod
    def run_command(self, action: str, *arguments: object, variables: dict[str, str] | None = None) -> None:
        """Runs `carpool cluster ACTION` on this cluster's directory."""

    def read_file(self) -> Json:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_node(self, name: str) -> Json:
        return next(node for node in self.read_file()["nodes"] if node["name"] == name)

    def get_names(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.read_file()["nodes"] if role in (None, node["role"])]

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
                response = urllib.request.urlopen(request, timeout=timeout_s)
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

    def get_link_bytes(self, name: str) -> int:
        """Returns the bytes that a site has sent and received."""
        totals = self.get_json(name, "/v1/bytes")
        return sum(totals[key] for key in ("transfer_bytes_sent", "control_bytes_sent", "bytes_received"))

    def get_pid(self, name: str) -> int:
        """Process ids are reused, so the command line must name this node."""
        pid = int(self.get_node(name)["pid"])
        if f"{self.directory.name}/nodes/{name}/".encode() not in Path(f"/proc/{pid}/cmdline").read_bytes():
            raise ProcessLookupError(f"{name} is not running: pid={pid}")
        return pid

    def kill(self, *names: str) -> None:
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of {names}")

    def start(self, name: str, variables: dict[str, str] | None = None) -> None:
        self.run_command("start-node", name, variables=variables)

    def wait_until_healthy(self, name: str) -> None:
        wait_until(lambda: self.send_request(name, "/health")[0] == 200, f"the health of {name}")

    @contextmanager
    def pause(self, name: str) -> Iterator[None]:
        pid = self.get_pid(name)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
