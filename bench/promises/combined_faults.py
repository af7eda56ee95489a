"""Overlapping faults with power loss, also during a site's outage that is long enough for stale answers."""

import time
from collections.abc import Callable

from faults import LONG_OUTAGE_S, Fault
from overlapping_faults import CUT_LINK, LINK_PROFILE, OverlappingFaultInjector
from power_faults import PowerFaultInjector


class CombinedFaultInjector(OverlappingFaultInjector, PowerFaultInjector):
    def _list_faults(self) -> list[Fault]:
        return [
            *super()._list_faults(),
            (self._overlap_long_outage, ("leader", "hub", "store", "store")),
            (self._cut_coordinator_power, ()),
            (self._cut_power, ()),
        ]

    def _list_failed_nodes(self, action: Callable[[list[str]], None], names: list[str]) -> list[str]:
        return self._api.get_names("coordinator") if action == self._cut_coordinator_power else names

    def _list_process_faults(self) -> list[Callable[[list[str]], None]]:
        return [self._lose_power, self._pause]

    def _lose_power(self, names: list[str]) -> None:
        self._kill(names, self._discard_writes)

    def _cut_coordinator_power(self, _: list[str]) -> None:
        self._cut_power(self._api.get_names("coordinator"))

    def _overlap_long_outage(self, names: list[str]) -> None:
        """The last site is cut off, and the other nodes fail meanwhile."""
        *other_names, site_name = names
        self._shape_link(site_name, CUT_LINK)
        end_time = time.time() + LONG_OUTAGE_S
        time.sleep(self._random.uniform(10, 40))
        self._overlap_faults(other_names)
        time.sleep(max(0, end_time - time.time()))
        self._shape_link(site_name, LINK_PROFILE)
