#!/usr/bin/env python3
"""Tests paired.py. Give it a `swell` program: scripts/test_paired.py target/debug/swell"""

import math
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from paired import Difference, Results, blocks_of, t95

SWELL = sys.argv.pop(1)


def run_of(*blocks, p99_s=1.0):
    """A run whose blocks reached the validators after these times. The deadline is 2 s."""
    lines = [f"{index},{time},2" for index, times in enumerate(blocks) for time in times]
    summary = {"p99_s": p99_s, "promises": {"P4": "held"}}
    return {"summary": summary, "blocks": blocks_of(["block,latency_s,deadline_s", *lines])}


class Statistics(unittest.TestCase):
    def test_quantiles_agree_with_the_tables(self):
        for degrees, quantile in {1: 12.706, 5: 2.571, 6: 2.447, 11: 2.201, 49: 2.010}.items():
            self.assertAlmostEqual(t95(degrees), quantile, delta=0.01)

    def test_an_interval_comes_from_the_differences_and_not_from_the_spread_of_seeds(self):
        base = {0: 1000, 1: 5000, 2: 3000, 3: 9000}
        difference = Difference.of(base, {0: 1010, 1: 5020, 2: 3030, 3: 9040})
        self.assertEqual(difference.mean, 25)
        self.assertAlmostEqual(difference.half_interval(), 20.54, delta=0.05)
        self.assertEqual(str(difference), "+25 ± 21*")

    def test_an_interval_that_holds_zero_has_no_mark(self):
        self.assertEqual(str(Difference.of({0: 0, 1: 0, 2: 0}, {0: -10, 1: 0, 2: 40})), "+10 ± 66 ")

    def test_only_seeds_in_both_are_compared(self):
        self.assertEqual(Difference.of({0: 1, 1: 1, 2: 99}, {0: 2, 1: 2, 3: 99}).mean, 1)
        self.assertIsNone(Difference.of({0: 1, 1: 1}, {1: 2, 2: 2}))

    def test_a_difference_of_one_deviation_needs_ten_seeds(self):
        self.assertEqual(Difference(0, 30, 12).seeds_needed(30), 10)


class Blocks(unittest.TestCase):
    def test_a_block_that_one_validator_never_got_is_lost_though_its_p99_is_good(self):
        results = Results({7: run_of([1] * 200, [1] * 199 + ["inf"])}, 6)
        self.assertEqual((results.count("lost"), results.count("late")), (1, 0))
        self.assertEqual(results.troubles(), {"lost a block": [7]})

    def test_a_block_is_late_if_over_a_hundredth_miss_the_deadline(self):
        results = Results({0: run_of([1] * 198 + [3] * 2, [1] * 197 + [3] * 3)}, 6)
        self.assertEqual((results.count("lost"), results.count("late")), (0, 1))

    def test_the_worst_block_has_no_cap(self):
        runs = {0: run_of([1], [2]), 1: run_of([1], [15.8], [3])}
        self.assertEqual(Results(runs, 6).worst_block(), "15800 (seed 1, block 1)")
        runs[2] = run_of([math.inf])
        self.assertEqual(Results(runs, 6).worst_block(), "never (seed 2, block 0)")

    def test_never_counts_as_the_cap_in_a_mean(self):
        runs = {seed: run_of([1], p99_s=p99_s) for seed, p99_s in enumerate([1.5, 9, None])}
        self.assertEqual(Results(runs, 6).ms("p99_s"), {0: 1500, 1: 6000, 2: 6000})


class Command(unittest.TestCase):
    def compare(self, *variants):
        with tempfile.TemporaryDirectory() as folder:
            scenario = Path(folder, "tiny.toml")
            scenario.write_text("validators = { count = 4, classes = [{ mbps = 10 }] }\nblocks.size_mb = 0.1")
            command = [Path(__file__).with_name("paired.py"), *variants, "-s", scenario]
            command += ["-n2", "-b1", "-j2", "--by-block", "--cache", folder]
            return subprocess.run(command, capture_output=True, text=True)

    def test_a_build_does_not_differ_from_itself(self):
        done = self.compare(f"a={SWELL}", f"b={SWELL} --exact")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(done.stdout.count("+0 ± 0 "), 3, done.stdout)

    def test_a_crash_is_reported_and_fails_the_command(self):
        done = self.compare(f"a={SWELL}", f"b={SWELL} --no-such-flag")
        self.assertEqual(done.returncode, 1)
        self.assertIn("b crashed in 2: seed 0, 1", done.stdout)


if __name__ == "__main__":
    unittest.main()
