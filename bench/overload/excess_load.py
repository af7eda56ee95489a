#!/usr/bin/env python3
"""Measures a cluster's peak goodput, then offers a multiple of it as one user while another sends a light load."""

import argparse
import asyncio
import itertools
import resource
import time

from load_generator import UserClient, summarize_outcomes
from local_cluster import LocalCluster, add_cluster_arguments, print_figures

REPORT_INTERVAL_S = 15


async def run_phases(
    cluster: LocalCluster, heavy: UserClient, light: UserClient, arguments: argparse.Namespace
) -> None:
    start = time.monotonic()
    await asyncio.gather(*(heavy.run_query() for _ in range(2000)))
    print_figures("cold_burst", **summarize_outcomes(heavy.outcomes, start, time.monotonic()))

    start = time.monotonic()
    await heavy.run_closed_loop(256, 75)
    peak = summarize_outcomes(heavy.outcomes, start + 55, start + 75)
    print_figures("peak", **peak)

    rate = arguments.multiple * peak["goodput_per_s"]
    start = time.monotonic()
    load = asyncio.gather(heavy.run_open_loop(rate, arguments.seconds), light.run_open_loop(2, arguments.seconds))
    while not load.done():
        interval_start = time.monotonic()
        await asyncio.wait([load], timeout=REPORT_INTERVAL_S)
        status = await asyncio.to_thread(cluster.send_request, "coordinator-1", "GET", "/v1/status")
        print_figures(
            "excess_load",
            second=round(time.monotonic() - start),
            backlog_ms=status.parse_json().get("backlog_ms"),
            heavy=summarize_outcomes(heavy.outcomes, interval_start, time.monotonic()),
            light=summarize_outcomes(light.outcomes, interval_start, time.monotonic()),
        )
    end = time.monotonic()
    print_figures(
        "excess_load_total",
        offered_per_s=round(rate),
        heavy=summarize_outcomes(heavy.outcomes, start, end),
        light=summarize_outcomes(light.outcomes, start, end),
        peak_memory_mib=cluster.get_peak_memory_mib(),
    )
    await asyncio.gather(heavy.await_outcomes(), light.await_outcomes())
    drained = time.monotonic()
    print_figures("drain", seconds=round(drained - end), **summarize_outcomes(heavy.outcomes, end, drained))

    start = time.monotonic()
    await heavy.run_closed_loop(256, 20)
    print_figures("peak_afterwards", **summarize_outcomes(heavy.outcomes, start + 5, start + 20))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--multiple", type=float, default=10)
    parser.add_argument("--seconds", type=int, default=120)
    arguments = parser.parse_args()
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    cluster = LocalCluster(arguments)
    with cluster.run_nodes({}):
        tokens = cluster.add_analysts("heavy", "light")
        urls = [node["http_url"] for node in cluster.get_nodes("coordinator")]
        statements = itertools.cycle(cluster.generate_distinct_queries(10_000, seed=1))
        heavy, light = (UserClient(urls, token, statements) for token in tokens)
        # The replay commits at every site, and checks the answers to its own few queries.
        replay = cluster.start_replay(f"--duration={arguments.seconds + 150}", "--rate=1800")
        try:
            asyncio.run(run_phases(cluster, heavy, light, arguments))
            replay.wait()
        finally:
            replay.kill()


if __name__ == "__main__":
    main()
