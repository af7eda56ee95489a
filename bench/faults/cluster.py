"""A local cluster with shaped links, and the faults that can be injected into its nodes."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from cluster_handle import ClusterHandle, Json, wait_until

__all__ = ["Cluster", "Environment", "Json", "start_cluster", "wait_until"]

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


class Cluster(ClusterHandle):
    def __init__(self, environment: Environment, directory: Path, data_directory: Path) -> None:
        self.environment = environment
        super().__init__(directory, data_directory)

    def run_command(self, action: str, *arguments: object, variables: dict[str, str] | None = None) -> None:
        self.environment.run_command("cluster", action, "--directory", self.directory, *arguments, variables=variables)

    def get_leader(self) -> str:
        return str(self.get_json("coordinator-1", "/v1/status")["leader"])

    def get_primary_hub(self, site_id: int) -> str:
        config = json.loads((self.directory / "nodes" / f"site-{site_id}" / "node.json").read_text())
        return str(config["topology"]["sites"][0]["hubs"][0])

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
