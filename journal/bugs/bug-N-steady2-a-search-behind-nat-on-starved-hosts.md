# N-steady2: on starved hosts, a search behind NAT can miss its 12 s (open)

**Found** by running the tests on real nodes many times on overloaded cores. `a_block_behind_nat_reaches_another_validator_behind_nat`
failed in 7 of 195 runs of its binary, several of which ran at once, and in 8 of 90 with 30 copies on two busy cores.

**How it showed.** The get of 20 kB usually takes 2 s (3.3 s at most in 120 runs on busy cores). Given more time, the five slow
runs that were looked at had the right block after 12.4 to 16.3 s. Their nodes had measured most links at 0.2 to 2 Mbps, and
had held back control messages.

**Cause.** Not traced. Those rates alone explain about a second for each of the two hops.

**Tried.** With the nodes' clocks slowed threefold, and 12 s of their time, none of 120 runs failed. That is a looser test
of G8 and no fix, so it was undone.

**Test.** It has no expected failure, since it shows only by chance.
