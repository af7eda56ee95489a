"""Runs the fault tool, the promise check and the tool for separate machines, each on a small cluster on this machine."""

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
    """Returns the first of port_count free ports, below the range of ephemeral ports."""
    for first_port in range(8000 + os.getpid() % 50 * port_count, 16000, port_count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as servers:
            for port in range(first_port, first_port + port_count):
                servers.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise OSError(f"No range of port_count={port_count} ports is free")


class ToolTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def build_command(self, tool, command, *arguments):
        line = [sys.executable, Path(__file__).parent / tool, command, f"--launcher={LAUNCHER}"]
        return [*line, f"--directory={self.directory / 'cluster'}", *arguments]

    def run_tool(self, tool, command, *arguments, expected_status=0):
        line = self.build_command(tool, command, *arguments)
        result = subprocess.run(line, env=VARIABLES, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.assertEqual(result.returncode, expected_status, result.stdout)
        return result.stdout

    def test_every_answer_is_exact_while_nodes_are_killed(self):
        output = self.run_tool("faults", "smoke")

        self.assertRegex(output, r"Compared (\d{3}) of \1 answers .* no violations")

    def test_promises_hold_for_dashboards_saved_tables_and_roles(self):
        output = self.run_tool("promises", "run", "--no-faults", "--psql", "--seconds=15", "--queries-per-second=2")

        self.assertRegex(output, r"batch_outcomes={.*'succeeded': \d+")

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
