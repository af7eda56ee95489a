"""Simulates power loss: each node has its own ext4 file system, which is shut down without a flush. Needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

from cluster_driver import ClusterDriver
from faults import Fault, FaultInjector
from record import Exchange

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE = "4G"
# Runs a command with a new boot id, and a monotonic clock that starts again. $0 is a directory for the id's file.
REBOOT_SCRIPT = """
file=$(mktemp "$0/boot-id-XXXXXX") && cat /proc/sys/kernel/random/uuid >"$file" &&
mount --bind "$file" /proc/sys/kernel/random/boot_id &&
exec unshare --time --fork --monotonic=$((10 - $(cut -d. -f1 /proc/uptime))) "$@"
"""


def mount_image(node_directory: Path) -> None:
    subprocess.run(["mount", "-o", "loop", node_directory.with_suffix(".img"), node_directory], check=True)


def move_nodes_to_images(cluster: ClusterDriver) -> None:
    """The mounts end with the mount namespace, so run the check under `unshare --mount`."""
    cluster.run_command("down")
    # The copies are complete, but copied stamps would make the nodes wait for a confirmation of their restore.
    stamp_files = list((cluster.directory / "nodes").rglob("*.stamp"))
    for stamp_file in stamp_files:
        stamp_file.unlink()
    # The nodes' own mount namespaces must follow each unmount, or they would keep the image's file system.
    subprocess.run(["mount", "--bind", "--make-shared", *[cluster.directory / "nodes"] * 2], check=True)
    for name in cluster.get_names():
        directory = cluster.directory / "nodes" / name
        command = ["mkfs.ext4", "-q", "-d", directory, directory.with_suffix(".img"), IMAGE_SIZE]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(directory)
        directory.mkdir()
        mount_image(directory)
    cluster.start_nodes({})
    # Without its stamp, a node could never mistake a power loss for a restore.
    if missing_files := [stamp_file for stamp_file in stamp_files if not stamp_file.exists()]:
        raise RuntimeError(f"The nodes have not written their stamps again: {missing_files=}")
    # From now on, a node starts only after a power loss or on a new disk.
    cluster.wrapper = ["unshare", "--mount", "--propagation=slave", "sh", "-c", REBOOT_SCRIPT, str(cluster.directory)]


def discard_unsynchronized_writes(node_directory: Path) -> None:
    # On any other directory, the ioctl would shut down the machine's own file system.
    if not node_directory.is_mount() or not node_directory.with_suffix(".img").is_file():
        raise RuntimeError(f"node_directory={node_directory} is not a mounted image")
    descriptor = os.open(node_directory, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
    subprocess.run(["umount", node_directory], check=True)
    mount_image(node_directory)


class PowerFaultInjector(FaultInjector):
    def _list_faults(self) -> list[Fault]:
        targets = [("leader",), ("hub",), ("store",), ("site-0",), ("leader", "hub", "store"), ()]
        return [(self._cut_power, each) for each in targets]

    def _cut_power(self, names: list[str]) -> None:
        """Without names, every node loses power."""
        names = names or list(self._api.roles)
        self._cluster.kill(*names)
        for name in names:
            self._discard_writes(name)
        time.sleep(self._random.uniform(0, 6))
        self._cluster.start_nodes({})

    def _discard_writes(self, name: str) -> None:
        self._recorder.write_exchange(Exchange("power_loss", name))
        discard_unsynchronized_writes(self._cluster.directory / "nodes" / name)
