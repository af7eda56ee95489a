"""Runs the grocery chain's workload on separate machines. See docs/benchmarks.md."""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from cluster_driver import DEFAULT_LAUNCHER
from machine import start_nodes, stop_nodes
from measurement import replay_workload
from peak_trace import write_peak_trace
from preparation import parse_link, prepare_cluster
from sampling import sample_machine
from summary import summarize_run


def create_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--directory", type=Path, required=True, help="the output of prepare")
    common.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER, help="the bin/carpool to run")
    common.add_argument("--node-launcher", type=Path, help="configures and runs the nodes; default: --launcher")
    machine = argparse.ArgumentParser(add_help=False, parents=[common])
    machine.add_argument("--host", required=True, help="this machine's name, as given to prepare")
    machine.add_argument("--state-directory", type=Path, required=True, help="holds the generated files and node data")

    parser = argparse.ArgumentParser(prog="python3 bench/distributed", description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", parents=[common], help="write every node's configuration")
    prepare.add_argument("--coordinators", nargs="+", required=True, metavar="HOST")
    prepare.add_argument("--hubs", nargs="+", required=True, metavar="HOST")
    prepare.add_argument(
        "--hub-zones", type=int, default=0, metavar="N", help="assigns N zones to the hubs in turn, and one to each coordinator"
    )
    prepare.add_argument("--head-office", required=True, metavar="HOST", help="site 0")
    prepare.add_argument("--sites", nargs="+", required=True, metavar="HOST", help="the stores, then the warehouses")
    prepare.add_argument("--warehouses", type=int, required=True, metavar="N")
    prepare.add_argument(
        "--links",
        nargs="+",
        type=parse_link,
        default=[{}],
        metavar="MBIT,MS",
        help="the bandwidth and round trip that the planner assumes, for equal consecutive groups of --sites",
    )
    prepare.add_argument("--port", type=int, default=7400, help="each node of a host takes 4 ports from this one on")
    prepare.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    for option, default in (("--days", 430), ("--products", 40_000), ("--lines-per-day", 25_000), ("--seed", 1)):
        prepare.add_argument(option, type=int, default=default, metavar="N", help=f"default: {default}")
    prepare.set_defaults(handler=prepare_cluster)
    start = commands.add_parser("start", parents=[machine], help="generate this machine's data and start its nodes")
    start.add_argument("--log-directory", type=Path, help="default: --state-directory")
    start.add_argument("--timeout", type=float, default=400, help="seconds to wait for each node's health")
    start.set_defaults(handler=start_nodes)
    stop = commands.add_parser("stop", parents=[machine], help="stop this machine's nodes, and keep their data")
    stop.set_defaults(handler=stop_nodes)
    replay = commands.add_parser("replay", parents=[common], help="run carpool replay, and report each node's usage")
    replay.add_argument("--output-directory", type=Path, required=True, help="receives report.json and nodes.json")
    replay.add_argument("options", nargs="*", help="options of carpool replay, after --")
    replay.set_defaults(handler=replay_workload)
    trace = commands.add_parser("trace", parents=[common], help="write the trace of the run at 640 sites")
    trace.add_argument("--templates", required=True, metavar="GROUP")
    trace.add_argument("--seed", type=int, required=True, metavar="N", help="the other dashboards have the next seed")
    trace.add_argument("--output", type=Path, required=True)
    trace.set_defaults(handler=write_peak_trace)
    sample = commands.add_parser("sample", parents=[machine], help="record this machine's CPU time until the process is ended")
    sample.add_argument("--output", type=Path, required=True)
    sample.set_defaults(handler=sample_machine)
    summarize = commands.add_parser("summarize", parents=[common], help="print the waits and CPU time in each phase of that trace")
    summarize.add_argument("--history", type=Path, required=True, help="the replay's history")
    summarize.add_argument("--samples", type=Path, nargs="+", required=True, help="the output of sample on each machine")
    summarize.add_argument("--hub-cores", type=int, default=8, metavar="N", help="default: 8")
    summarize.set_defaults(handler=summarize_run)
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    parsed_arguments.node_launcher = (parsed_arguments.node_launcher or parsed_arguments.launcher).resolve()
    try:
        parsed_arguments.handler(parsed_arguments)
    except (OSError, RuntimeError, ValueError) as error:
        sys.exit(f"Error: {error}")
