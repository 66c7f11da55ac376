"""The harness is not fooled by a host that only claims to have the block. Needs root.

Run it with `bench/peers/run test`.
"""

import argparse
import asyncio
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import check_links
import compare
import harness

SMALL = argparse.Namespace(hosts=6, blocks=1, seed=1, stretch=1)
# Moves no bytes. With an argument, it says that it has the block all the same.
IDLE_HOST = """
import hashlib, json, sys
for line in sys.stdin:
    order = json.loads(line)
    do = order.get("do")
    reports = {
        "connect": "connected",
        "prepare": "prepared",
        "publish": {"have": order.get("block")},
        "close": {"closed": hashlib.sha256(bytes(2_000_000)).hexdigest()},
    }
    if do != "publish" or sys.argv[1:]:
        print(json.dumps(reports.get(do, "listening")), flush=True)
"""


def measure(settings, give_up_s):
    with tempfile.TemporaryDirectory() as directory:
        scenario = compare.scenario_args("brief", SMALL, Path(directory))
        return asyncio.run(harness.measure(scenario, settings, give_up_s))


def measure_idle(*arguments):
    with mock.patch.dict(harness.PROGRAMS, idle=[sys.executable, "-c", IDLE_HOST, *arguments]):
        return measure({"program": "idle", "neighbours": 2}, give_up_s=2)


class HarnessTest(unittest.TestCase):
    def test_other_bytes_end_the_run(self):
        with self.assertRaisesRegex(RuntimeError, "has other bytes"):
            measure_idle("claim")

    def test_a_block_that_never_comes_is_infinitely_late(self):
        row = measure_idle()
        self.assertEqual((row["undelivered"], row["p50_s"]), (5, None))

    def test_the_peers_deliver_through_the_caps(self):
        for system in ["commonware", "commonware-sliced", "libtorrent", "gossipsub-pieces"]:
            with self.subTest(system):
                row = measure(compare.settings_for(system, "brief"), give_up_s=60)
                self.assertEqual(row["undelivered"], 0)
                self.assertGreater(row["p50_s"], 1.6, "2 MB cannot pass 10 Mbps any sooner")

    def test_the_links_have_the_plans_delays(self):
        with tempfile.TemporaryDirectory() as directory:
            scenario = compare.scenario_args("brief", SMALL, Path(directory))
            row = asyncio.run(check_links.measure(scenario, "udp", 0.5))
        least_ms = float(row["probes' error, ms: least, p50, p99, most"].split(",")[0])
        self.assertTrue(0 <= least_ms < 1, "no probe is early, and some are on time")


if __name__ == "__main__":
    unittest.main()
