"""The comparison on starved cores confines the hosts alone, and finds the limit. Needs root.

Run it with `bench/peers/run test`.
"""

import os
import unittest
from unittest import mock

import cores
import starved
from sustained_run import Network


class SearchTest(unittest.TestCase):
    def tried(self, limit_mb_s, first_mb_s):
        rates = []
        starved.search(lambda rate: rates.append(rate) or rate <= limit_mb_s, first_mb_s)
        return rates

    def test_it_ends_with_a_carried_rate_just_below_one_that_is_not(self):
        for first in [0.5, 4, 6.7, 32]:
            rates = self.tried(7, first)
            self.assertLessEqual({6.73, 8.0}, set(rates))
            self.assertEqual(len(rates), len(set(rates)))

    def test_it_ends_if_nothing_or_everything_is_carried(self):
        self.assertLess(min(self.tried(0, 4)), 0.5)
        self.assertGreater(max(self.tried(1000, 4)), 20)


class RunTest(unittest.TestCase):
    def test_every_system_delivers_with_only_its_hosts_on_their_core(self):
        ours, split = os.sched_getaffinity(0), cores.Cores.split(1)
        self.addCleanup(os.sched_setaffinity, 0, ours)
        case = starved.StarvedCase(Network(6, starved.SLOWEST_MBPS, 6, 1), "leader", 0, 0.2)
        move = cores.Cores.move

        def note(self, moved):
            move(self, moved)
            started = cores.children(os.getpid())
            started += [it for parent in started for it in cores.children(parent)]
            found[:] = map(os.sched_getaffinity, started)

        for system in ["swell", *starved.VARIANTS]:
            found = []
            with self.subTest(system), mock.patch.object(cores.Cores, "move", note):
                row = starved.measure(next(starved.series(system)), case, split)
                self.assertEqual((row["pairs"], row["undelivered"]), (30, 0))
                self.assertEqual((found.count(split.hosts), found.count(split.harness)), (6, 1))


if __name__ == "__main__":
    unittest.main()
