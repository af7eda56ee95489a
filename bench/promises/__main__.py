"""Checks Carpool's promises from outside, while nodes fail under load. See docs/promise-check.md."""

import argparse
import json
import sys
import threading
import time
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))

import fast_paths
import model
from api import ClusterApi
from check import find_violations, print_report
from client import Client
from cluster_driver import DEFAULT_LAUNCHER, ClusterDriver, parse_settings
from combined_faults import CombinedFaultInjector
from defects import check_defects, select_sample
from faults import BriefFaultInjector, FaultInjector
from history import History
from load import Load, LoadOptions
from membership_faults import MembershipFaultInjector
from overlapping_faults import LINK_PROFILE, OverlappingFaultInjector
from power_faults import PowerFaultInjector, move_nodes_to_images
from queries import QUERY_MIXES
from record import Exchange, Recorder, read_faults, read_record
from retention_faults import RetentionFaultInjector
from upgrade import Upgrade

NODE_COUNT_PER_ROLE = 3
INJECTORS = {
    "nodes": FaultInjector,
    "brief": BriefFaultInjector,
    "retention": RetentionFaultInjector,
    "membership": MembershipFaultInjector,
    "overlapping": OverlappingFaultInjector,
    "power": PowerFaultInjector,
    "combined": CombinedFaultInjector,
}


def get_tuning(arguments: argparse.Namespace) -> dict[str, str]:
    return ({} if arguments.default_settings else fast_paths.SETTINGS) | parse_settings(arguments.set)


def create_load(client: Client, arguments: argparse.Namespace, has_shared_clock: bool) -> Load:
    client.api.wait_until_healthy(list(client.api.roles))
    options = LoadOptions(
        arguments.seed,
        arguments.seconds,
        arguments.scale,
        arguments.queries_per_second,
        arguments.query_mix,
        arguments.psql,
        has_shared_clock,
        arguments.max_wait_seconds,
        arguments.allow_refusals,
        [name for name in fast_paths.REQUIRED_COUNTERS if name not in arguments.unused_paths],
    )
    load = Load(client, options)
    if not getattr(arguments, "upgrade_from", None):
        load.has_current_release.set()
    return load


def generate_files(arguments: argparse.Namespace) -> bool:
    site_ids = (0, *model.SITE_IDS)
    host_count = 2 * NODE_COUNT_PER_ROLE + len(site_ids)
    if len(arguments.hosts) != host_count:
        sys.exit(f"--hosts needs {host_count} names: hosts={arguments.hosts}")
    model.write_data(arguments.directory, arguments.scale)
    import_root = arguments.import_root or arguments.directory.resolve() / "data"
    hosts = ({"host": host} for host in arguments.hosts)
    topology = {
        "schema": "schema.sql",
        "reference_tables": model.REFERENCE_TABLES,
        "coordinators": [next(hosts) for _ in range(NODE_COUNT_PER_ROLE)],
        "hubs": [next(hosts) for _ in range(NODE_COUNT_PER_ROLE)],
        "sites": [
            next(hosts) | {"site_id": site_id, "import_directory": f"{import_root}/site_{site_id}"}
            for site_id in site_ids
        ],
        "settings": model.SCHEMA_SETTINGS | get_tuning(arguments),
    }
    (arguments.directory / "topology.json").write_text(json.dumps(topology, indent=2))
    return True


def send_load(arguments: argparse.Namespace) -> bool:
    client = Client(ClusterApi(arguments.cluster, arguments.ca_file), Recorder(arguments.record))
    create_load(client, arguments, has_shared_clock=False).run()
    return True


def read_record_with_faults(arguments: argparse.Namespace) -> list[Exchange]:
    return read_record(arguments.record) + (read_faults(arguments.fault_file) if arguments.fault_file else [])


def check_record(record: list[Exchange]) -> bool:
    for name, count in fast_paths.count_fast_paths(record).items():
        print(f"{count:>12} {name}")
    history = History(record)
    violations = list(find_violations(history))
    print_report(history, violations)
    return not violations


def plant_defects(arguments: argparse.Namespace) -> bool:
    sample = select_sample(read_record_with_faults(arguments))
    if arguments.sample_file:
        recorder = Recorder(arguments.sample_file)
        for exchange in sample:
            recorder.write_exchange(exchange)
    return check_defects(sample)


def run_locally(arguments: argparse.Namespace) -> bool:
    directory = arguments.directory.resolve()
    if directory.exists():
        sys.exit(f"--directory must not exist: directory={directory}")
    model.write_data(directory, arguments.scale)
    cluster = ClusterDriver(arguments.upgrade_from or arguments.launcher, directory / "cluster", directory / "data")
    tuning = get_tuning(arguments)

    # An older release may lack the tuned settings, so it gets them only if a staged upgrade keeps its configuration.
    is_tuned_later = arguments.upgrade_from and arguments.offline_site is None
    settings = model.SCHEMA_SETTINGS | (parse_settings(arguments.set) if is_tuned_later else tuning)
    injector_class = INJECTORS[arguments.faults]
    options = [f"--hubs={NODE_COUNT_PER_ROLE}"]
    if issubclass(injector_class, OverlappingFaultInjector):
        options.append(f"--wan={LINK_PROFILE}")
    with cluster.run_nodes(settings, *options, schema_file=directory / "schema.sql"):
        if issubclass(injector_class, PowerFaultInjector):
            move_nodes_to_images(cluster)
        client = Client(ClusterApi(cluster.cluster_file), Recorder(directory / "record.jsonl"))
        load = create_load(client, arguments, has_shared_clock=True)
        load_thread = threading.Thread(target=load.run, daemon=True)
        load_thread.start()
        injector = injector_class(cluster, client, arguments.seed)
        if arguments.upgrade_from:
            time.sleep(arguments.seconds / 3)
            upgrade = Upgrade(cluster, client, arguments.launcher, arguments.crash, load.has_current_release)
            if arguments.offline_site is None:
                injector.run_fault("upgrade", partial(upgrade.upgrade_all, tuning), [])
            else:
                injector.run_fault("upgrade", partial(upgrade.upgrade_with_offline_site, arguments.offline_site), [])
        elif not arguments.no_faults:
            injector.inject_faults(time.time() + arguments.seconds)
        load_thread.join()
    print(f"{fast_paths.count_slow_hub_exclusions(cluster.directory / 'logs'):>12} exclusions of a slow hub")
    return check_record(read_record(directory / "record.jsonl"))


def create_parser() -> argparse.ArgumentParser:
    data = argparse.ArgumentParser(add_help=False)
    data.add_argument("--scale", type=int, default=1, help="multiplies the 18,000 initial calls")
    setup = argparse.ArgumentParser(add_help=False)
    setup.add_argument("--directory", type=Path, required=True, help="the output directory")
    setup.add_argument("--default-settings", action="store_true", help="do not lower the thresholds of the fast paths")
    setup.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a cluster setting")
    traffic = argparse.ArgumentParser(add_help=False)
    traffic.add_argument("--seed", type=int, default=1)
    traffic.add_argument("--seconds", type=float, default=600)
    traffic.add_argument("--queries-per-second", type=float, default=8, help="half of them arrive in bursts")
    traffic.add_argument("--query-mix", choices=QUERY_MIXES, default="all")
    traffic.add_argument("--psql", action="store_true", help="add queries, saved tables and roles through psql")
    traffic.add_argument("--max-wait-seconds", type=float, default=15, help="limits a request's wait outside faults")
    traffic.add_argument("--allow-refusals", action="store_true", help="accept 429 and 503 outside faults, for an overload")
    traffic.add_argument(
        "--unused-paths", nargs="+", default=[], choices=fast_paths.REQUIRED_COUNTERS, help="those that the settings disable"
    )
    evidence = argparse.ArgumentParser(add_help=False)
    evidence.add_argument("record", type=Path)
    evidence.add_argument("--fault-file", type=Path, help="the faults during `load`, as lines of START END KIND NODE...")

    parser = argparse.ArgumentParser(prog="python3 bench/promises", description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", parents=[data, setup, traffic], help="run everything on this machine")
    run.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER, help="the bin/carpool to check")
    run.add_argument("--faults", choices=INJECTORS, default="nodes")
    run.add_argument("--no-faults", action="store_true")
    run.add_argument("--upgrade-from", type=Path, help="start on this older bin/carpool; the only fault is the upgrade")
    run.add_argument("--crash", action="store_true", help="kill the older version instead of stopping it")
    run.add_argument("--offline-site", type=int, choices=(0, *model.SITE_IDS), help="upgrade this site after the others")
    run.set_defaults(handler=run_locally)
    generate = commands.add_parser("generate", parents=[data, setup], help="write the schema, data and topology")
    generate.add_argument("--hosts", nargs="+", required=True, help="3 coordinators, 3 hubs, site 0 and 4 sites")
    generate.add_argument("--import-root", help="the path of the data directory on the sites' machines")
    generate.set_defaults(handler=generate_files)
    load = commands.add_parser("load", parents=[data, traffic], help="record load on a new cluster with that data")
    load.add_argument("--cluster", type=Path, required=True, help="its cluster.json")
    load.add_argument("--ca-file", type=Path, help="replaces the ca_file of cluster.json")
    load.add_argument("--record", type=Path, required=True, help="the output file")
    load.set_defaults(handler=send_load)
    check = commands.add_parser("check", parents=[evidence], help="check a record")
    check.set_defaults(handler=lambda arguments: check_record(read_record_with_faults(arguments)))
    plant = commands.add_parser("plant-defects", parents=[evidence], help="show that the check catches planted defects")
    plant.add_argument("--sample-file", type=Path, help="also write the part of the record that it uses")
    plant.set_defaults(handler=plant_defects)
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    sys.exit(0 if parsed_arguments.handler(parsed_arguments) else 1)
