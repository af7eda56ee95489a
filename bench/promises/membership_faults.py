"""Replaces hubs and coordinators, and adds and removes a site. The links cannot be shaped."""

import model
from client import Client
from cluster_driver import ClusterDriver
from faults import Fault, FaultInjector
from record import Exchange


class MembershipFaultInjector(FaultInjector):
    def __init__(self, cluster: ClusterDriver, client: Client, seed: int) -> None:
        super().__init__(cluster, client, seed)
        self._has_added_site = False

    def _list_faults(self) -> list[Fault]:
        return [
            *((self._replace_node, (target,)) for target in ("leader", "coordinator", "hub", "hub")),
            *[(self._add_or_remove_site, ("added-site",))] * 3,
            (self._kill, ("leader", "hub", "store")),
        ]

    def _choose_node(self, target: str) -> str:
        return f"site-{model.ADDED_SITE_ID}" if target == "added-site" else super()._choose_node(target)

    def _replace_node(self, names: list[str]) -> None:
        for command in ((f"add-{self._api.roles[names[0]]}",), ("remove-node", names[0])):
            self._cluster.run_command(*command)
            self._api.read_nodes()

    def _add_or_remove_site(self, names: list[str]) -> None:
        """The marker follows the one of its fault, which bounds the time of the change."""
        self._has_added_site = not self._has_added_site
        self._recorder.write_exchange(Exchange("site_change", names[0]))
        if self._has_added_site:
            directory = self._cluster.data_directory.parent / model.ADDED_SITE_DIRECTORY
            self._cluster.run_command("add-site", model.ADDED_SITE_ID, f"--data={directory}")
        else:
            self._cluster.run_command("remove-node", names[0])
