"""Injects seeded faults into the processes of a cluster on this machine."""

import random
import threading
import time
from collections.abc import Callable
from functools import partial

import model
from client import Client
from cluster_driver import ClusterDriver
from record import Exchange

LONG_OUTAGE_S = 70

# An action on the names of nodes, and the kinds of those nodes.
Fault = tuple[Callable[[list[str]], None], tuple[str, ...]]


class FaultInjector:
    """Injects one fault at a time, and waits for the nodes to be healthy before the next."""

    def __init__(self, cluster: ClusterDriver, client: Client, seed: int) -> None:
        self._cluster = cluster
        self._client = client
        self._api = client.api
        self._recorder = client.recorder
        self._random = random.Random(seed)
        self._command_lock = threading.Lock()

    def inject_faults(self, end_time: float) -> None:
        """Runs every fault once in a random order, again and again until end_time."""
        faults = self._list_faults()
        while True:
            for action, targets in self._random.sample(faults, len(faults)):
                time.sleep(self._random.uniform(2, 8))
                if time.time() > end_time:
                    return
                self._inject_fault(action, targets)

    def _inject_fault(self, action: Callable[[list[str]], None], targets: tuple[str, ...]) -> None:
        names = [self._choose_node(target) for target in targets]
        description = " ".join((action.__name__.lstrip("_"), *targets))
        self.run_fault(description, partial(action, names), self._list_failed_nodes(action, names))

    def _list_failed_nodes(self, action: Callable[[list[str]], None], names: list[str]) -> list[str]:
        """Returns every node that action makes fail, or an empty list for all. The rules excuse only those nodes."""
        return names

    def _list_faults(self) -> list[Fault]:
        return [
            *(
                (action, (target,))
                for action in (self._kill, self._pause)
                for target in ("leader", "coordinator", "hub", "store", "site-0")
            ),
            (self._kill, ("leader", "hub", "store")),
            (self._wipe, ("hub",)),
            (self._wipe, ("leader",)),
            (self._slow_down, ("hub",)),
            (self._pause_long, ("store",)),
            (self._kill_all, ()),
        ]

    def run_fault(self, description: str, action: Callable[[], None], names: list[str]) -> None:
        print(time.strftime("%H:%M:%S"), description, *names, flush=True)
        self._recorder.write_exchange(Exchange("fault", " ".join(names), description))
        action()
        self._api.wait_until_healthy(list(self._api.roles))
        self._recorder.write_exchange(Exchange("recovery"))

    def _choose_node(self, target: str) -> str:
        if target == "leader":
            # The seed's sequence must not depend on the response.
            status = self._api.send_request(Exchange("status", self._api.choose_coordinator()), "/v1/status")
            return (status.status == 200 and status.reply.get("leader")) or status.node
        if target == "store":
            return self._api.site_names[self._random.choice(model.SITE_IDS)]
        return self._api.site_names[0] if target == "site-0" else self._random.choice(self._api.get_names(target))

    def _kill(self, names: list[str], change_disk: Callable[[str], None] = lambda _: None) -> None:
        self._cluster.kill(*names)
        time.sleep(self._random.uniform(0, 6))
        for name in names:
            change_disk(name)
            with self._command_lock:
                self._cluster.start(name)

    def _wipe(self, names: list[str]) -> None:
        self._kill(names, self._cluster.wipe_disk)

    def _kill_all(self, _: list[str]) -> None:
        self._cluster.kill(*self._api.roles)
        self._cluster.start_nodes({})

    def _pause(self, names: list[str]) -> None:
        with self._cluster.pause(names[0]):
            time.sleep(self._random.uniform(1, 12))

    def _pause_long(self, names: list[str]) -> None:
        with self._cluster.pause(names[0]):
            time.sleep(LONG_OUTAGE_S)

    def _slow_down(self, names: list[str]) -> None:
        for _ in range(15):
            with self._cluster.pause(names[0]):
                time.sleep(0.85)
            time.sleep(0.15)


class BriefFaultInjector(FaultInjector):
    """Injects three faults once, so that a short run also has time outside faults."""

    def inject_faults(self, end_time: float) -> None:
        for action, targets in ((self._kill, ("leader", "hub", "store")), (self._pause, ("leader",)), (self._wipe, ("hub",))):
            time.sleep(6)
            self._inject_fault(action, targets)
