"""Faults of a coordinator, a hub and a site at the same time, including partitions. The cluster needs shaped links."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults import Fault, FaultInjector
from network import partition
from record import Exchange

LINK_PROFILE = "bodega"
CUT_LINK = "20mbit,40ms,100%"


class OverlappingFaultInjector(FaultInjector):
    def _list_faults(self) -> list[Fault]:
        return [
            (self._overlap_faults, (coordinator, "hub", site))
            for coordinator in ("leader", "coordinator")
            for site in ("store", "site-0")
        ]

    def _list_process_faults(self) -> list[Callable[[list[str]], None]]:
        return [self._kill, self._pause]

    def _overlap_faults(self, names: list[str]) -> None:
        # The sample has no repetition, since only one partition can exist at a time.
        actions = self._random.sample([*self._list_process_faults(), self._wipe, self._partition_nodes], 2)
        actions.append(self._random.choice([*self._list_process_faults(), self._cut_link]))
        delays_s = [self._random.uniform(0, 3) for _ in names]
        print("  ", *(action.__name__.lstrip("_") for action in actions), flush=True)

        def run_action(action: Callable[[list[str]], None], name: str, delay_s: float) -> None:
            time.sleep(delay_s)
            action([name])

        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(run_action, actions, names, delays_s))

    def _partition_nodes(self, names: list[str]) -> None:
        others = [name for name in self._api.roles if name not in names]
        self._recorder.write_exchange(Exchange("partition", names[0]))
        with partition(self._cluster, names, others, is_one_way=self._random.random() < 0.3):
            time.sleep(self._random.uniform(3, 15))

    def _cut_link(self, names: list[str]) -> None:
        self._shape_link(names[0], CUT_LINK)
        time.sleep(self._random.uniform(3, 15))
        self._shape_link(names[0], LINK_PROFILE)

    def _shape_link(self, name: str, profile: str) -> None:
        with self._command_lock:
            self._cluster.run_command("shape", self._cluster.get_node(name)["site_id"], profile)
