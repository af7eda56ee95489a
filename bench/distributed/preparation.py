"""Writes the directory that every machine receives: the chain's parameters and each node's configuration."""

import argparse
import json
from collections import Counter
from itertools import cycle

from cluster_driver import ClusterDriver, Json, parse_settings

PORTS_PER_NODE = 4


def parse_link(text: str) -> dict[str, float]:
    bandwidth_mbit, round_trip_ms = map(float, text.split(","))
    return {"bandwidth_mbit": bandwidth_mbit, "round_trip_ms": round_trip_ms}


def prepare_cluster(arguments: argparse.Namespace) -> None:
    cluster = ClusterDriver(arguments.launcher, arguments.directory)
    if cluster.directory.exists():
        raise FileExistsError(f"--directory={cluster.directory} exists")
    settings = parse_settings(arguments.settings)
    node_counts_by_host: Counter[str] = Counter()

    def allocate_address(host: str) -> Json:
        node_counts_by_host[host] += 1
        return {"host": host, "port": arguments.port + PORTS_PER_NODE * (node_counts_by_host[host] - 1)}

    def describe_servers(hosts: list[str], zone_count: int) -> list[Json]:
        zones = [{"zone": f"zone-{index + 1}"} for index in range(zone_count)] if arguments.hub_zones else [{}]
        return [allocate_address(host) | zone for host, zone in zip(hosts, cycle(zones))]

    def describe_site(site_id: int, host: str) -> Json:
        link = arguments.links[(site_id - 1) * len(arguments.links) // len(arguments.sites)] if site_id else {}
        # The path starts at the node's directory, which is STATE_DIRECTORY/CLUSTER/nodes/NAME.
        return allocate_address(host) | link | {"site_id": site_id, "import_directory": f"../../../data/site_{site_id}"}

    cluster.run_carpool(
        *("generate", "--directory", cluster.data_directory, "--site", 0, "--seed", arguments.seed),
        *("--stores", len(arguments.sites) - arguments.warehouses, "--warehouses", arguments.warehouses),
        *("--days", arguments.days, "--products", arguments.products, "--lines-per-day", arguments.lines_per_day),
    )
    topology = {
        "schema": "data/schema.sql",
        "reference_tables": sorted(file.stem for file in (cluster.data_directory / "site_0").glob("*.parquet")),
        "coordinators": describe_servers(arguments.coordinators, len(arguments.coordinators)),
        "hubs": describe_servers(arguments.hubs, arguments.hub_zones),
        "sites": [describe_site(*site) for site in enumerate([arguments.head_office, *arguments.sites])],
        "settings": settings,
    }
    topology_file = cluster.directory / "topology.json"
    topology_file.write_text(json.dumps(topology, indent=2))
    ClusterDriver(arguments.node_launcher, cluster.directory).run_command("configure", "--topology", topology_file)
    # With a relative ca_file, the directory works at any path.
    content = cluster.read_file()
    content["ca_file"] = content["ca_file"] and content["ca_file"].removeprefix(f"{cluster.directory}/")
    cluster.cluster_file.write_text(json.dumps(content, indent=2))
    print(f"Copy {cluster.directory} to each of the {len(node_counts_by_host)} hosts, and run start there.")
