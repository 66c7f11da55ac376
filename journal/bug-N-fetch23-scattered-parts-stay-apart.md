# N-fetch23: scattered parts stay apart if everybody asks

**How it showed.** Eight validators have exactly k chunks between them, nobody lies, and all others ask at once. Among 1,000 nobody had the block after 14 s, when the run ended. It failed among 250 and 400 too, and took 3.4 s among 100 (simulated).
One asker alone had it in time. So had all beside liars, whose false claims start the fetches (by reading).

**Cause.** A fetch starts when a node's links claim k chunks, or their claims grow. No node was linked to all eight, so none started and nothing grew. Since all sought the root, each dialled only one stranger a second.

**Fix.** Above 128 validators, an overdue fetch of a root that most contacts seek too starts on any part (`recovery/mod.rs`). The keepers' neighbours take what they can, and their claims grow.
It starts again in this way only when more is on offer than ever before. Among 250 the last asker now has the block after 3.8 to 5.7 s (five seeds), and among 1,000 after 6.4 s (one).

**Tests.** `everybody_finds_k_scattered_chunks` in `tests/sim/scarce.rs`, and `a_part_of_a_block_that_all_seek_is_fetched_once_…`.

**Cost.** If all seek a block of which fewer than k chunks exist, each client's node fetches those in vain. A liar gains nothing, since it could always start a fetch by claiming k chunks.
