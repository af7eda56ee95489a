"""Injects faults into real clusters under the peak workload, and prints each case's figures and verdict."""

import argparse
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from clock_faults import run_clock_faults
from cluster import DEFAULT_LAUNCHER, Environment
from hub_faults import run_hub_faults
from link_faults import run_head_office_faults, run_long_outage_faults, run_offline_faults, run_slow_link_faults
from membership_faults import run_membership_faults
from peak_faults import run_rolling_outages, run_rolling_outages_on_aggregates, run_standby_takeover, run_warm_hub_faults, run_zone_faults, run_zone_faults_on_aggregates
from replay import Case
from restart_faults import run_coordinator_faults, run_disk_faults
from retention_faults import run_retention_faults
from slow_node_faults import run_slow_node_faults
from smoke_faults import run_smoke_faults

SCENARIOS: dict[str, Callable[[Environment], Iterator[Case]]] = {
    "smoke": run_smoke_faults,
    "hub": run_hub_faults,
    "warm-hub": run_warm_hub_faults,
    "zone": run_zone_faults,
    "zone-aggregates": run_zone_faults_on_aggregates,
    "standby": run_standby_takeover,
    "rolling-outage": run_rolling_outages,
    "rolling-outage-aggregates": run_rolling_outages_on_aggregates,
    "coordinator": run_coordinator_faults,
    "disk": run_disk_faults,
    "columns": partial(run_retention_faults, name="columns", materialization="always"),
    "aggregates": partial(run_retention_faults, name="aggregates", materialization="never"),
    "membership": run_membership_faults,
    "offline": run_offline_faults,
    "head-office": run_head_office_faults,
    "long-outage": run_long_outage_faults,
    "slow-link": run_slow_link_faults,
    "slow-node": run_slow_node_faults,
    "clock": run_clock_faults,
}


def print_case(case: Case) -> None:
    print(f"{case.name}: {'MISSES' if case.misses else 'holds'}")
    for name, value in case.figures.items():
        print(f"  {name} = {value}")
    for miss in case.misses:
        print(f"  not met: {miss}")
    sys.stdout.flush()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 bench/faults", description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"{', '.join(SCENARIOS)}; default: all")
    parser.add_argument("--directory", type=Path, help="a new directory for logs and histories; default: temporary")
    parser.add_argument("--launcher", type=Path, default=DEFAULT_LAUNCHER)
    parser.add_argument("--stores", type=int, default=4, help="at least 4; default: 4")
    parser.add_argument("--products", type=int, default=2000, help="default: 2000")
    parser.add_argument("--lines-per-day", type=int, default=300, help="sales lines of a store; default: 300")
    parser.add_argument("--burst-size", type=int, default=1000, help="distinct queries in a burst; default: 1000")
    parser.add_argument("--sample", type=float, default=1, help="share of answers compared with the oracle; default: 1")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a cluster setting")
    arguments = parser.parse_args()
    for name in set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"scenario={name} is not one of {', '.join(SCENARIOS)}")
    if arguments.stores < 4:
        parser.error(f"--stores={arguments.stores} is below 4")
    directory = (arguments.directory or Path(tempfile.mkdtemp(prefix="carpool-faults-"))).resolve()
    if directory.exists() and any(directory.iterdir()):
        parser.error(f"--directory={directory} is not empty")
    print(f"Logs and histories are in {directory}", flush=True)
    environment = Environment(
        launcher=arguments.launcher.resolve(),
        directory=directory,
        product_count=arguments.products,
        lines_per_day=arguments.lines_per_day,
        burst_size=arguments.burst_size,
        sample_fraction=arguments.sample,
        seed=arguments.seed,
        settings=arguments.set,
        store_count=arguments.stores,
    )
    miss_count = 0
    for name in arguments.scenarios or SCENARIOS:
        try:
            for case in SCENARIOS[name](environment):
                print_case(case)
                miss_count += bool(case.misses)
        except (RuntimeError, OSError):
            traceback.print_exc()
            print_case(Case(name, misses=["the scenario runs to its end"]))
            miss_count += 1
    return 1 if miss_count else 0


sys.exit(main())
