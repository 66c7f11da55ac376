# N-port7: nodes behind NAT waited a second for their last chunks (narrowed)

**Who found it.** A tester.

**How it showed.** Eight of 16 had no address, and the others of two lanes in four were down. Blocks that the links move in 0.5 s took 2.5 to 3.8 s.

**The cause.** The two lanes that were left had 2,112 chunks, where k was 2,131. The rest were asked for by name only once a whole 0.6 s had brought next to nothing.

**The fix.** A block that lacks a sixteenth at most has stalled at once, if the lanes that have brought anything have under k chunks between them. The tester's case now takes 1.7 s at most (real).

**Test.** `scenarios/faults/half-behind-nat.toml`, which took 2.5 s and takes 1.7.

**What it cost.** If a silent lane begins just then, up to a sixteenth of the block can come twice.

**What is left.** With four of the eight down at random, 10 seeds of 12 still pass 2 s, by up to 1.1 s (simulated). The fix made five better and none worse. The rest was not traced.
Test: `known-issues/N-port7-half-behind-nat-and-a-quarter-down.toml`.
