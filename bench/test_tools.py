"""Runs the fault tool, the promise check and the tool for separate machines on small clusters. bin/test names each class."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from cluster_driver import DEFAULT_LAUNCHER, wait_until

LAUNCHER = os.environ.get("CARPOOL_LAUNCHER", DEFAULT_LAUNCHER)
# The nodes live too briefly for the optimizing compiler to repay its CPU time.
VARIABLES = os.environ | {"CARPOOL_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1"}


def find_free_ports(port_count):
    """Returns the first of port_count free ports, below those of the Java tests and of local clusters."""
    for first_port in range(3000 + os.getpid() % 50 * port_count, 6000 - port_count, port_count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as servers:
            for port in range(first_port, first_port + port_count):
                servers.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise OSError(f"No range of port_count={port_count} ports is free")


class ToolTestCase(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def build_command(self, tool, command, *arguments):
        line = [sys.executable, Path(__file__).parent / tool, command, f"--launcher={LAUNCHER}"]
        return [*line, f"--directory={self.directory / 'cluster'}", *arguments]

    def run_tool(self, tool, command, *arguments, expected_status=0):
        return self.run_command(self.build_command(tool, command, *arguments), expected_status)

    def run_command(self, line, expected_status=0):
        result = subprocess.run(line, env=VARIABLES, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.assertEqual(result.returncode, expected_status, result.stdout)
        return result.stdout


class PromiseCheckTest(ToolTestCase):
    def test_promises_hold_under_faults(self):
        output = self.run_tool("promises", "run", "--faults=brief", "--psql", "--seconds=60", "--queries-per-second=2")
        print(output)
        self.assertRegex(output, r"batch_outcomes={.*'succeeded': \d+")
        self.assertRegex(output, r"faults={'kill leader hub store': 1, 'pause leader': 1, 'wipe hub': 1}")

    def test_every_planted_defect_is_caught(self):
        # A new record may by chance lack an answer that a defect needs.
        tool = Path(__file__).parent / "promises"
        output = self.run_command([sys.executable, tool, "plant-defects", tool / "sample.jsonl.xz"])

        self.assertIn("caught lose_saved_row", output)
        self.assertIn("caught omit_added_site", output)


class ToolTest(ToolTestCase):
    def test_every_answer_is_exact_while_nodes_are_killed(self):
        output = self.run_tool("faults", "smoke")

        self.assertRegex(output, r"Compared (\d{3}) of \1 answers .* no violations")

    def test_sites_generate_their_own_data_and_report_their_usage(self):
        hosts = "--coordinators localhost --hubs localhost --head-office localhost --sites localhost localhost"
        sizes = "--warehouses=1 --days=40 --products=100 --lines-per-day=50"
        machine = ["--host=localhost", f"--state-directory={self.directory / 'state'}"]
        self.run_tool("distributed", "prepare", *hosts.split(), *sizes.split(), f"--port={find_free_ports(20)}")
        output = self.run_tool("distributed", "start", "--host=other", machine[1], expected_status=1)
        self.assertIn("--host=other has no node", output)

        self.addCleanup(self.run_tool, "distributed", "stop", *machine)
        self.run_tool("distributed", "start", *machine)
        samples_file = self.directory / "samples.jsonl"
        sampler = subprocess.Popen(self.build_command("distributed", "sample", *machine, f"--output={samples_file}"))
        self.addCleanup(sampler.wait)
        self.addCleanup(sampler.terminate)
        wait_until(lambda: samples_file.exists() and '"machine"' in samples_file.read_text(), "the first sample")
        options = ["--workload=cold-burst", "--burst-size=20"]
        output = self.run_tool("distributed", "replay", f"--output-directory={self.directory}", "--", *options)

        self.assertRegex(output, "Compared 20 of 20 answers .* no violations")
        usage = json.loads((self.directory / "nodes.json").read_text())
        self.assertEqual(sorted(usage), ["coordinator-1", "hub-1", "site-0", "site-1", "site-2"])
        self.assertGreater(usage["site-1"]["cpu_seconds"], 0)
        self.assertGreater(usage["site-1"]["ledger sent"], 0)
        self.assertGreater(usage["site-1"]["interface lo sent"], usage["site-1"]["ledger sent"])

        history_file = self.directory / "cluster" / "history.jsonl"
        output = self.run_tool("distributed", "summarize", f"--history={history_file}", f"--samples={samples_file}")
        self.assertIn("| Cold burst | 20 | 0 |", output)
        self.assertIn("| Cold burst | hub |", output)


if __name__ == "__main__":
    unittest.main()
