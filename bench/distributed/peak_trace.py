"""Cuts the trace of the run at 640 sites from three dashboards workloads, so that its later bursts follow each other closely."""

import argparse
import json
from dataclasses import dataclass

from cluster_driver import ClusterDriver, Json

BURST_INTERVAL_S = 900
BETWEEN_BURSTS = "between-bursts"


@dataclass(frozen=True)
class Phase:
    """A burst is the queries that a workload sends at start_s. Any other phase is the ordinary traffic until end_s."""

    name: str
    start_s: int
    end_s: int | None = None


PHASES = [
    Phase("Cold burst", 0),
    Phase("Before the second burst", 0, 900),
    Phase("Second burst", 900),
    Phase("Between bursts", 900, 1800),
    Phase("Third burst", 1800),
    Phase("Other dashboards", 1880),
    Phase("Burst of 10,000", 1950),
    Phase("Other queries at 250,000 an hour", 1930, 2050),
    Phase("Fourth burst", 2090),
    Phase("Fifth burst", 2150),
    Phase("Sixth burst", 2210),
    Phase("Seventh burst", 2350),
    Phase("Eighth burst", 2440),
]
# Each entry is the start and end in the trace, and the start in the first workload.
LATER_CUTS_S = [(2050, 2120, 2660), (2120, 2190, 3570), (2190, 2300, 4480), (2300, 2400, 5350), (2400, 2540, 6260)]


def cut_queries(queries: list[Json], start_s: int, end_s: int, source_start_s: int) -> list[Json]:
    shifted = [query | {"time_ms": query["time_ms"] + (start_s - source_start_s) * 1000} for query in queries]
    return [query for query in shifted if start_s * 1000 <= query["time_ms"] < end_s * 1000]


def write_peak_trace(arguments: argparse.Namespace) -> None:
    cluster = ClusterDriver(arguments.launcher, arguments.directory)
    options = ["--workload=dashboards", f"--templates={arguments.templates}"]
    header, *ordinary = cluster.generate_trace(*options, f"--seed={arguments.seed}", "--duration=6400")
    other = cluster.generate_trace(*options, f"--seed={arguments.seed + 1}", "--duration=1")[1:]
    tenfold = cluster.generate_trace(*options, f"--seed={arguments.seed}", "--duration=1000", "--rate=250000")[1:]
    tenfold = cut_queries(tenfold, 1930, 2050, BURST_INTERVAL_S - 20)
    queries = cut_queries(ordinary, 0, 1930, 0)
    queries += cut_queries([query for query in other if query["phase"] != BETWEEN_BURSTS], 1880, 1881, 0)
    queries += [query for query in tenfold if query["phase"] == BETWEEN_BURSTS]
    queries += [query for query in tenfold if query["phase"] != BETWEEN_BURSTS][::2]
    for cut_s in LATER_CUTS_S:
        queries += cut_queries(ordinary, *cut_s)
    queries.sort(key=lambda query: query["time_ms"])
    arguments.output.write_text("".join(json.dumps(line) + "\n" for line in [header, *queries]))
    print(f"Wrote {len(queries):,} queries to {arguments.output}")
