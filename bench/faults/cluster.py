"""A local cluster with shaped links, and the faults that can be injected into its nodes."""

import json
import shutil
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from cluster_driver import DEFAULT_LAUNCHER, ClusterDriver, Json, parse_settings, wait_until

__all__ = ["DEFAULT_LAUNCHER", "Cluster", "Environment", "Json", "create_cluster", "start_cluster", "wait_until"]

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
    settings: Sequence[str] = ()
    store_count: int = 4
    queries_per_hour: int = 25_000


class Cluster(ClusterDriver):
    def __init__(self, environment: Environment, directory: Path, data_directory: Path) -> None:
        super().__init__(environment.launcher, directory, data_directory)
        self.environment = environment

    def get_leader(self) -> str:
        return str(self.get_json("coordinator-1", "/v1/status")["leader"])

    def get_primary_hub(self, site_id: int) -> str:
        config = json.loads((self.directory / "nodes" / f"site-{site_id}" / "node.json").read_text())
        return str(config["topology"]["shards"][0]["replicas"][0])

    @contextmanager
    def shape_link(self, site_id: int, profile: str) -> Iterator[None]:
        self.run_command("shape", site_id, profile)
        try:
            yield
        finally:
            self.run_command("shape", site_id, LINK_PROFILE)

    def save_disk(self, name: str, image: str) -> None:
        """Copies the data directory of a stopped or paused node."""
        shutil.copytree(self.get_node(name)["data_directory"], self.directory / "images" / image)

    def restore_disk(self, name: str, image: str) -> None:
        self.wipe_disk(name)
        shutil.move(self.directory / "images" / image, self.get_node(name)["data_directory"])


def create_cluster(environment: Environment, name: str, store_count: int, lines_per_day: int) -> Cluster:
    """Generates store_count stores and a warehouse, unless an earlier scenario has done so."""
    data_directory = environment.directory / f"data-{store_count}-{lines_per_day}"
    cluster = Cluster(environment, environment.directory / name, data_directory)
    if not data_directory.exists():
        cluster.run_carpool(
            *("generate", "--directory", data_directory, "--stores", store_count, "--warehouses", 1),
            *("--products", environment.product_count, "--lines-per-day", lines_per_day, "--seed", environment.seed),
        )
    return cluster


@contextmanager
def start_cluster(
    environment: Environment,
    name: str,
    min_lines_per_day: int = 0,
    settings: Sequence[str] = (),
    options: Sequence[str] = ("--hubs=3",),
) -> Iterator[Cluster]:
    """Starts 3 coordinators, the hubs, the head office, the stores from site 1 on, and a warehouse. It keeps the logs."""
    cluster = create_cluster(environment, name, environment.store_count, max(min_lines_per_day, environment.lines_per_day))
    all_settings = {"hub.threads": "2", "retention.worker_count": "4"} | parse_settings([*settings, *environment.settings])
    with cluster.run_nodes(all_settings, *options, f"--wan={LINK_PROFILE}"):
        yield cluster
    shutil.rmtree(cluster.directory / "nodes")
