"""Prints the payload bytes of a running cluster's site links by kind, and each link's utilization.

It reads the hubs' metrics and the sites' ledgers, so the nodes may run on separate machines. With --sql it first
runs that query, and reports only what the query added.
"""

from __future__ import annotations

import argparse
import json
import re
import ssl
import subprocess
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

SAMPLE_PATTERN = re.compile(r'^carpool_link_(\w+)_total\{.*?(?:kind|site)="([^"]+)".*\} (\S+)$', re.MULTILINE)


def read_text(cluster: dict[str, Any], url: str) -> str:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster['token']}"})
    context = ssl.create_default_context(cafile=cluster["ca_file"]) if cluster.get("ca_file") else None
    with urllib.request.urlopen(request, timeout=30, context=context) as response:
        text: str = response.read().decode()
        return text


def read_counters(cluster: dict[str, Any]) -> Counter[tuple[str, str]]:
    """Returns the hubs' counters by name and label, with seconds as microseconds, and the ledgers' totals."""
    counters: Counter[tuple[str, str]] = Counter()
    for node in cluster["nodes"]:
        if node["role"] == "hub":
            for name, label, value in SAMPLE_PATTERN.findall(read_text(cluster, node["http_url"] + "/metrics")):
                counters[name, label] += round(float(value) * (1e6 if name == "download_seconds" else 1))
        elif node["role"] == "site":
            ledger = json.loads(read_text(cluster, node["http_url"] + "/v1/bytes"))
            for field in ("transfer_bytes_sent", "control_bytes_sent", "bytes_received"):
                counters["socket_bytes", field] += ledger[field]
    return counters


def print_report(counters: Counter[tuple[str, str]], link_mbit_s: float | None) -> None:
    payloads = {label: value for (name, label), value in counters.items() if name == "payload_bytes"}
    socket_bytes = sum(value for (name, _), value in counters.items() if name == "socket_bytes")
    payloads["framing, TLS and keepalives"] = socket_bytes - sum(payloads.values())
    for kind, byte_count in sorted(payloads.items(), key=lambda item: -item[1]):
        print(f"{kind:28} {byte_count:14,} bytes {byte_count / max(1, socket_bytes):7.1%}")
    for (name, site), byte_count in sorted(counters.items()):
        if name == "download_bytes":
            busy_us = max(1, counters["download_seconds", site])
            mbit_s = 8 * byte_count / busy_us
            utilization = f" {mbit_s / link_mbit_s:7.1%}" if link_mbit_s else ""
            print(f"{site:28} {byte_count:14,} bytes in {busy_us / 1e6:.2f} s: {mbit_s:.1f} Mbit/s{utilization}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json")
    parser.add_argument("--link-mbit-s", type=float, help="the links' rate, to print their utilization")
    parser.add_argument("--sql", help="a query to measure")
    parser.add_argument("--carpool", type=Path, default=Path(__file__).resolve().parents[2] / "bin" / "carpool")
    arguments = parser.parse_args()
    cluster = json.loads(arguments.cluster.read_text())
    before: Counter[tuple[str, str]] = Counter()
    if arguments.sql:
        before = read_counters(cluster)
        command = [arguments.carpool, "query", "--cluster", arguments.cluster, arguments.sql]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print_report(read_counters(cluster) - before, arguments.link_mbit_s)


if __name__ == "__main__":
    main()
