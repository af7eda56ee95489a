"""Upgrades a cluster under load, either whole or with one site that stays on its old release for a time."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dashboards
from client import Client
from cluster_driver import ClusterDriver, is_running, wait_until
from record import Exchange

RECURRING_PAGE_COUNT = 6
# A query waits 20 s for a site that may be restarting.
RECURRING_TIMEOUT_MS = 60_000
# Hubs save their data every second.
SAVE_DELAY_S = 3


class Upgrade:
    def __init__(self, cluster: ClusterDriver, client: Client, launcher: Path, crashes: bool, upgraded: threading.Event) -> None:
        """With crashes, the old nodes are killed. upgraded is set once the coordinators have the release of launcher."""
        self._cluster = cluster
        self._client = client
        self._launcher = launcher.resolve()
        self._signal = signal.SIGKILL if crashes else signal.SIGTERM
        self._upgraded = upgraded

    def upgrade_all(self, settings: dict[str, str]) -> None:
        self._stop_old_nodes(list(self._client.api.roles))
        self._cluster.start_nodes(settings)
        self._upgraded.set()

    def upgrade_with_offline_site(self, site_id: int) -> None:
        """The new hubs refuse the site's old protocol, so it is offline until its own upgrade."""
        site_name = self._client.api.site_names[site_id]
        names = [name for name in self._client.api.roles if name != site_name]
        self._run_recurring_queries()
        time.sleep(SAVE_DELAY_S)
        self._stop_old_nodes(names)
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self._cluster.start, names))
        self._client.api.wait_until_healthy(names)
        self._upgraded.set()
        outage = Exchange("offline_upgrade", site_name)
        outage.body = {"site_id": site_id, "query_keys": self._run_recurring_queries()}
        time.sleep(15)
        outage.body["query_keys"] += self._run_recurring_queries()
        outage.end = time.time()
        self._client.recorder.write_exchange(outage)
        self._stop_old_nodes([site_name])
        self._cluster.start(site_name)

    def _stop_old_nodes(self, names: list[str]) -> None:
        pids = [self._cluster.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, self._signal)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of {names}")
        self._cluster.launcher = self._launcher
        for name in names:
            self._client.recorder.write_exchange(Exchange("upgrade", name))

    def _run_recurring_queries(self) -> list[str]:
        """Returns their idempotency keys."""
        panels = [sql for page_index in range(RECURRING_PAGE_COUNT) for sql in dashboards.create_page(page_index)]
        with ThreadPoolExecutor(len(panels)) as executor:
            return list(executor.map(lambda sql: self._client.run_query(sql, timeout_ms=RECURRING_TIMEOUT_MS), panels))
