"""Faults of the data that hubs retain: damaged, old and deleted files, and a site whose history is replaced."""

import contextlib
import os
import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import model
from changes import create_delete, create_upsert
from client import Client
from cluster_driver import ClusterDriver
from faults import Fault, FaultInjector
from record import Exchange


class RetentionFaultInjector(FaultInjector):
    """A fault without a target affects every hub, so that no standby copy can hide it."""

    def __init__(self, cluster: ClusterDriver, client: Client, seed: int) -> None:
        super().__init__(cluster, client, seed)
        # The number of files differs between runs, and must not change the seed's sequence of faults.
        self._file_random = random.Random(seed)
        self._hubs = self._api.get_names("hub")
        self._images = cluster.directory / "images"

    def _list_faults(self) -> list[Fault]:
        file_faults = (self._damage_files, self._corrupt_open_files, self._restore_old_files, self._delete_files)
        return [
            *((action, targets) for action in file_faults for targets in (("hub",), ())),
            (self._kill_hubs, ()),
            (self._kill_hubs, ("store",)),
            (self._kill, ("store",)),
            (self._roll_back, ("store",)),
            (self._roll_back, ("site-0",)),
        ]

    def _list_failed_nodes(self, action: Callable[[list[str]], None], names: list[str]) -> list[str]:
        affects_other_hubs = not names or action in (self._kill_hubs, self._delete_files)
        return sorted({*names, *self._hubs}) if affects_other_hubs else names

    def _get_retained_directory(self, hub: str) -> Path:
        return Path(self._cluster.get_node(hub)["data_directory"]) / "retained"

    def _list_files(self, hubs: list[str]) -> list[Path]:
        return [path for hub in hubs for path in sorted(self._get_retained_directory(hub).glob("*/*"))]

    def _invert_byte(self, path: Path) -> None:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if size := os.fstat(file.fileno()).st_size:
                offset = self._file_random.randrange(size)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)

    def _kill_hubs(self, names: list[str]) -> None:
        self._cluster.kill(*self._hubs, *names)
        self._cluster.start_nodes({})

    def _damage_files(self, names: list[str]) -> None:
        """Deletes, truncates or corrupts some files of stopped hubs."""
        self._cluster.kill(*names or self._hubs)
        for path in self._list_files(names or self._hubs):
            match self._file_random.randrange(16 if path.name == "manifest" else 8):
                case 0:
                    path.unlink()
                case 1:
                    os.truncate(path, path.stat().st_size // 2)
                case 2 | 3:
                    self._invert_byte(path)
        self._cluster.start_nodes({})

    def _corrupt_open_files(self, names: list[str]) -> None:
        for path in self._list_files(names or self._hubs) * 8:
            self._invert_byte(path)

    def _restore_old_files(self, names: list[str]) -> None:
        hubs = names or self._hubs
        for hub in hubs:
            with self._cluster.pause(hub):
                shutil.copytree(self._get_retained_directory(hub), self._images / hub)
            time.sleep(15 / len(hubs))
        self._cluster.kill(*hubs)
        for hub in hubs:
            shutil.rmtree(self._get_retained_directory(hub))
            shutil.move(self._images / hub, self._get_retained_directory(hub))
        self._cluster.start_nodes({})

    def _delete_files(self, names: list[str]) -> None:
        """The hubs start again from aggregates, and one is killed while they copy columns."""
        self._cluster.kill(*names or self._hubs)
        for hub in names or self._hubs:
            shutil.rmtree(self._get_retained_directory(hub))
        self._cluster.start_nodes({})
        time.sleep(self._random.uniform(0, 5))
        self._kill([self._choose_node("hub")])

    def _roll_back(self, names: list[str]) -> None:
        """A site loses a transaction that the hubs have applied, and the operator accepts that: a new incarnation."""
        (name,) = names
        node = self._cluster.get_node(name)
        directory = Path(node["data_directory"])
        key = f"lost-{time.time_ns()}"
        insertions, deletions = self._create_lost_changes(node["site_id"])
        with self._client.suspend_writes(node["site_id"]):
            with self._cluster.pause(name):
                shutil.copytree(directory, self._images / name)
            commit = Exchange("commit", name, key, {"min_version": 0, "changes": insertions})
            self._recorder.write_exchange(self._api.send_request(commit, "/v1/transactions"))
            time.sleep(12)
            self._cluster.kill(name)
            # The old incarnation has closed no later version, and the new one must serve no earlier one.
            lost_version = time.time_ns() // 1000
            for path in directory.glob("*ledger*"):
                shutil.copy(path, self._images / name)
            self._cluster.wipe_disk(name)
            shutil.move(self._images / name, directory)
            self._cluster.start(name)
            status, reply = self._cluster.send_request(name, "/v1/recovery", {"mode": "accept"}, timeout_s=60)
            if status != 200:
                raise RuntimeError(f"The recovery of {name} returned status={status}: {reply}")
        body = {"min_version": 0, "changes": deletions}
        self._recorder.write_exchange(Exchange("commit", name, key + "-loss", body, 200, {"commit_version": lost_version}))

    def _create_lost_changes(self, site_id: int) -> tuple[list[model.Row], list[model.Row]]:
        """Returns insertions with keys that the load never writes, and the deletions that equal their loss."""
        if site_id == 0:
            carrier = model.create_carrier(self._random, model.CARRIER_COUNT)
            return [create_upsert("carriers", carrier)], [create_delete("carriers", carrier_id=model.CARRIER_COUNT)]
        session_ids = range(10**9, 10**9 + model.DAY_COUNT)
        return (
            [create_upsert("calls", model.create_call(self._random, site_id, each, 0)) for each in session_ids],
            [create_delete("calls", exchange_id=site_id, session_id=each, leg=0) for each in session_ids],
        )
