"""The scenario that bin/test runs. It checks every answer and limits no wait, so it holds on a slow machine too."""

import dataclasses
import random
from collections.abc import Iterator

from cluster import Environment, create_cluster, wait_until
from replay import Case, Replay

BURST_TIMES_S = (0, 8, 16)
DURATION_S = 24
STORE_COUNT = 2


def run_smoke_faults(environment: Environment) -> Iterator[Case]:
    """Kills and restarts the leader, a hub and a store, in a seeded order and each after the start of a burst."""
    environment = dataclasses.replace(
        environment, product_count=200, lines_per_day=60, burst_size=60, queries_per_hour=7200
    )
    generator = random.Random(environment.seed)
    targets = ["leader", f"hub-{generator.randint(1, 2)}", f"site-{generator.randint(1, STORE_COUNT)}"]
    generator.shuffle(targets)
    cluster = create_cluster(environment, "smoke", STORE_COUNT, environment.lines_per_day)
    unfinished_counts: dict[str, int] = {}
    with cluster.run_nodes({"snapshot.interval_ms": 1000}, "--hubs=2"):
        with Replay(cluster, "smoke", DURATION_S, BURST_TIMES_S, options=["--min-version-fraction=0.2"], write_scale=4) as replay:
            for target, time_s in zip(targets, BURST_TIMES_S, strict=True):
                name = cluster.get_leader() if target == "leader" else target
                replay.sleep_until(time_s)
                wait_until(lambda: replay.get_unfinished_ids() or not replay.read_events(), "an unfinished query")
                unfinished_counts[name] = len(replay.get_unfinished_ids())
                cluster.kill(name)
                cluster.start(name)
                cluster.wait_until_healthy(name)
    replay.case.figures["unfinished_queries_at_kill"] = unfinished_counts
    replay.case.require(any(unfinished_counts.values()), "a node is killed while acknowledged queries are unfinished")
    replay.case.require(replay.commits, "the sites commit")
    replay.require_no_failure()
    yield replay.case
