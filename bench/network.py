"""Partitions and congested links between nodes, inside the network namespace of a cluster with shaped links."""

import json
import re
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from urllib.parse import urlsplit

from cluster_driver import ClusterDriver

# A node's RPC and Raft ports follow its HTTP port.
RPC_PORT_OFFSET = 1
RAFT_PORT_OFFSET = 2


def run_in_namespace(cluster: ClusterDriver, *command: str, script: str | None = None) -> str:
    shaper_pid, _ = json.loads((cluster.directory / "wan-processes.json").read_text())
    prefix = ["nsenter", "--user", "--net", "--preserve-credentials", "--target", str(shaper_pid)]
    result = subprocess.run([*prefix, *command], input=script, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def get_port(cluster: ClusterDriver, name: str, offset: int) -> int:
    return int(urlsplit(cluster.get_node(name)["http_url"]).port or 0) + offset


def get_connections(cluster: ClusterDriver) -> dict[str, set[tuple[int, int]]]:
    """Returns, by node, the local and the remote port of each established connection."""
    names_by_pid = {node["pid"]: node["name"] for node in cluster.read_file()["nodes"]}
    connections: dict[str, set[tuple[int, int]]] = {name: set() for name in names_by_pid.values()}
    listing = run_in_namespace(cluster, "ss", "-Htnp", "state", "established")
    for local_port, remote_port, pid in re.findall(r":(\d+) +\S+:(\d+) +users:\(\(\"[^\"]*\",pid=(\d+)", listing):
        if int(pid) in names_by_pid:
            connections[names_by_pid[int(pid)]].add((int(local_port), int(remote_port)))
    return connections


@contextmanager
def partition(cluster: ClusterDriver, sources: Sequence[str], targets: Sequence[str], is_one_way: bool = False) -> Iterator[None]:
    """Drops the packets from sources to targets, and unless is_one_way those back. Clients still reach every node.

    All nodes share one address, so the rules name the ports of the open connections. A new connection cannot be
    attributed, so the smaller side accepts none, and the other side accepts them only from sites.
    """
    connections = get_connections(cluster)
    outgoing = {pair for name in sources for pair in connections[name]}
    incoming = {(remote_port, local_port) for name in targets for local_port, remote_port in connections[name]}
    pairs = outgoing & incoming
    if not pairs:
        raise RuntimeError(f"sources={sources} have no connection to targets={targets}")
    if not is_one_way:
        pairs |= {(remote_port, local_port) for local_port, remote_port in pairs}
    rules = [f"tcp sport {local_port} tcp dport {remote_port} drop" for local_port, remote_port in pairs]
    for names, condition in zip(sorted((sources, targets), key=len), ("", "iifname lo "), strict=True):
        for name in set(names) - set(cluster.get_names("site")):
            offsets = (RPC_PORT_OFFSET, RAFT_PORT_OFFSET) if name in cluster.get_names("coordinator") else (RPC_PORT_OFFSET,)
            rules += [f"{condition}tcp dport {get_port(cluster, name, offset)} tcp flags syn / syn,ack drop" for offset in offsets]
    chain = "\n".join(["type filter hook input priority 0", *rules])
    run_in_namespace(cluster, "nft", "-f", "-", script=f"table inet faults {{\nchain input {{\n{chain}\n}}\n}}\n")
    try:
        yield
    finally:
        run_in_namespace(cluster, "nft", "delete", "table", "inet", "faults")


@contextmanager
def congest_backbone(cluster: ClusterDriver, hub: str, rate: str) -> Iterator[None]:
    """Limits each direction of the hub's connections with the other hubs and the coordinators to a rate of tc."""
    port = get_port(cluster, hub, RPC_PORT_OFFSET)
    peer_ports = {get_port(cluster, name, RPC_PORT_OFFSET) for name in cluster.get_names("hub")}
    ports = {port} | {local_port for local_port, remote_port in get_connections(cluster)[hub] if remote_port in peer_ports}
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id, field in (("1:1", "sport"), ("1:2", "dport")):
        commands.append(f"class add dev lo parent 1: classid {class_id} htb rate {rate}")
        commands += [
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip {field} {each} 0xffff flowid {class_id}"
            for each in ports
        ]
    run_in_namespace(cluster, "tc", "-batch", "-", script="\n".join(commands) + "\n")
    try:
        yield
    finally:
        run_in_namespace(cluster, "tc", "qdisc", "del", "dev", "lo", "root")
