"""The comparison under load counts every block, and checks every copy. Needs root.

Run it with `bench/peers/run test`.
"""

import asyncio
import dataclasses
import math
import sys
import tempfile
import tomllib
import unittest
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

import harness
import sustained
import sustained_chart
import sustained_results
import sustained_run
from sustained_run import Case, Network
from test_harness import IDLE_HOST

SMALL = Network(hosts=6, slowest_mbps=10, slots=6, seed=1)
CASE = Case(SMALL, "leader", loss_percent=0, load_percent=20)


def measure_idle(*arguments, case=CASE):
    with (
        mock.patch.dict(harness.PROGRAMS, idle=[sys.executable, "-c", IDLE_HOST, *arguments]),
        mock.patch.object(sustained_run, "GIVE_UP_S", 1),
    ):
        return asyncio.run(sustained_run.measure_peer(case, {"program": "idle"}))


def row(system, variant, load, times):
    case = dataclasses.asdict(dataclasses.replace(CASE, load_percent=load))
    machine = {"cpu_s_per_mb": 0.01, "host_cpu_max": 0.1, "delay_line": {"fell_behind": False}}
    return {"system": system, "variant": variant} | case | machine | sustained_run.figures([times])


class RunTest(unittest.TestCase):
    def test_other_bytes_end_the_run(self):
        with self.assertRaisesRegex(RuntimeError, "has other bytes"):
            measure_idle("claim")

    def test_blocks_that_never_come_are_infinitely_late(self):
        found = measure_idle()
        self.assertEqual((found["undelivered"], found["worst_third_s"]), (30, None))

    def test_every_peer_delivers_through_the_caps(self):
        for system in sustained_results.PEERS:
            with self.subTest(system):
                series = next(sustained.series_of(system, 0))
                case = dataclasses.replace(CASE, workload=series.workload)
                found = asyncio.run(sustained_run.measure_peer(case, series.settings))
                self.assertEqual((found["pairs"], found["undelivered"]), (30 * case.proposers, 0))
                self.assertGreater(found["p99_s"], 0.06, "a slot's bytes cannot pass any sooner")

    def test_tcp_fills_the_links_that_no_block_uses(self):
        found = measure_idle(case=dataclasses.replace(CASE, traffic="tcp"))
        for way in ["up", "down"]:
            self.assertAlmostEqual(found["tcp_share"][way], 1, delta=0.2)

    def test_swell_and_a_peer_carry_every_kind_of_traffic(self):
        settings = next(sustained.series_of("commonware-sliced", 0)).settings
        for traffic in ["uneven", "tcp"]:
            case = dataclasses.replace(CASE, traffic=traffic)
            peer = asyncio.run(sustained_run.measure_peer(case, settings))
            for found in [peer, sustained_run.measure_swell(case)]:
                with self.subTest(traffic, found=found):
                    self.assertEqual((found["pairs"], found["undelivered"]), (30, 0))
                    self.assertGreater(found["cpu_s_per_mb"], 0)
                    self.assertEqual("tcp_share" in found, traffic == "tcp")


class ResultsTest(unittest.TestCase):
    def test_uneven_blocks_keep_the_load(self):
        case = Case(Network(12, 100, 150, 1), "leader", 0, 40, "uneven")
        with tempfile.TemporaryDirectory() as directory:
            scenario = tomllib.loads(case.write_scenario(Path(directory)).read_text())
        sizes = [block["size_mb"] for block in scenario["blocks"]["list"]]
        self.assertAlmostEqual(sum(sizes), 150 * 2)
        self.assertGreater(max(sizes), 5 * 2)
        self.assertNotEqual(sizes, sorted(sizes))

    def test_cpu_is_charged_only_to_the_copies_that_came(self):
        plan = {"blocks": [{"size_bytes": 1e6}, {"size_bytes": 3e6}]}
        found = sustained_run.costs(plan, [[0.1, 0.2], [0.3, math.inf]], cpu_s=1, busy=[])
        self.assertEqual(found["cpu_s_per_mb"], 0.2)

    def test_a_pair_that_swell_leaves_out_is_undelivered(self):
        with tempfile.TemporaryDirectory() as directory:
            (pairs := Path(directory) / "pairs.csv").write_text("block,latency_s\n0,0.5\n0,inf\n")
            found = sustained_run.figures(sustained_run.swell_times(CASE, pairs))
        self.assertEqual((found["pairs"], found["undelivered"]), (30, 29))

    def test_only_a_few_undelivered_pairs_are_excused(self):
        few = sustained_run.figures([[0.5] * 95 + [math.inf] * 5], excused_share=0.05)
        self.assertEqual((few["p99_s"], few["worst_third_s"], few["undelivered"]), (0.5, 0.5, 5))
        many = sustained_run.figures([[0.5] * 94 + [math.inf] * 6], excused_share=0.05)
        self.assertEqual((many["p99_s"], many["worst_third_s"]), (None, None))

    def test_a_peer_is_shown_with_its_best_variant_at_each_load(self):
        rows = [
            row("turbine", "fast", 20, [0.3] * 3),
            row("turbine", "smooth", 20, [0.5] * 3),
            row("turbine", "fast", 35, [0.3, 0.3, math.inf]),
            row("turbine", "smooth", 35, [0.6] * 3),
            row("turbine", "smooth", 40, [1, 2, 3]),
        ]
        self.assertIn(
            "| Turbine | 0.30 | 0.60 | 3.00 | 35% | 10.0 |", list(sustained_results.tables(rows))
        )
        svg = ElementTree.fromstring("\n".join(sustained_chart.draw(rows)))
        heights = [float(point.get("cy")) for point in svg.findall(".//{*}circle")]
        self.assertEqual(heights, [sustained_chart.y_px(seconds) for seconds in [0.3, 0.6, 3]])


if __name__ == "__main__":
    unittest.main()
