"""Runs the grocery chain's workload on separate machines. See docs/benchmarks.md."""

import argparse
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

from cluster_driver import DEFAULT_LAUNCHER
from machine import start_nodes, stop_nodes
from measurement import replay_workload
from preparation import parse_link, prepare_cluster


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
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    parsed_arguments.node_launcher = (parsed_arguments.node_launcher or parsed_arguments.launcher).resolve()
    try:
        parsed_arguments.handler(parsed_arguments)
    except (OSError, RuntimeError, ValueError) as error:
        sys.exit(f"Error: {error}")
