"""Records the CPU time of one machine and its nodes, and the counters of its hubs and coordinators."""

import argparse
import contextlib
import json
import os
import threading
import time
from pathlib import Path
from typing import TextIO

from cluster_driver import ClusterDriver
from machine import find_node_directories, find_pid

CPU_INTERVAL_S = 0.5
COUNTER_INTERVAL_S = 10
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_process_seconds(pid: int) -> float:
    # The fields after the command name start at the third; utime and stime are the 14th and 15th.
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S


def read_cpu_sample(node_directories: list[Path]) -> dict[str, object]:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]
    seconds_by_node: dict[str, float] = {}
    for directory in node_directories:
        with contextlib.suppress(OSError):
            if pid := find_pid(directory):
                seconds_by_node[directory.name] = read_process_seconds(pid)
    machine_seconds = {state: int(count) / TICKS_PER_S for state, count in zip(CPU_STATES, ticks)}
    return {"time_s": round(time.time(), 2), "machine": machine_seconds, "nodes": seconds_by_node}


def record_counters(cluster: ClusterDriver, name: str, output: TextIO) -> None:
    while True:
        with contextlib.suppress(RuntimeError):
            counters = {key: value for key, value in cluster.read_metrics(name).items() if 'site="' not in key and 'le="' not in key}
            output.write(json.dumps({"time_s": round(time.time(), 2), "node": name, "counters": counters}) + "\n")
        time.sleep(COUNTER_INTERVAL_S)


def sample_machine(arguments: argparse.Namespace) -> None:
    """Appends to the output file until the process is ended."""
    cluster = ClusterDriver(arguments.launcher, arguments.directory)
    directories = find_node_directories(cluster, arguments)
    with arguments.output.open("a", buffering=1) as output:
        for name in (directory.name for directory in directories if not directory.name.startswith("site-")):
            threading.Thread(target=record_counters, args=(cluster, name, output), daemon=True).start()
        while True:
            output.write(json.dumps(read_cpu_sample(directories)) + "\n")
            time.sleep(CPU_INTERVAL_S)
