# N-fetch23: scattered parts stay apart if everybody asks

**How it showed.** Eight validators have exactly k chunks between them, nobody lies, and all others ask at once. Among 1,000 nobody had the block after 14 s, when the run ended. It failed among 250 and 400 too, and took 3.4 s among 100 (simulated).
One asker alone had it in time. So had all beside liars, whose false claims start the fetches (by reading).

**Cause.** A fetch starts when a node's links claim k chunks, or their claims grow. No node was linked to all eight, so none started and nothing grew. Since all sought the root, each dialled only one stranger a second.

**Fix.** Above 128 validators, an overdue fetch of a root that most contacts seek too starts on any part (`recovery/mod.rs`). The keepers' neighbours take what they can, and their claims grow.
It starts again in this way only when more is on offer than ever before. Among 250 the last asker now has the block after 3.8 to 5.7 s (five seeds), and among 1,000 after 6.4 s (one).

**Tests.** `everybody_finds_k_scattered_chunks` in `tests/sim/scarce.rs`, and `a_part_of_a_block_that_all_seek_is_fetched_once_…`.

**Cost.** If all seek a block of which fewer than k chunks exist, each client's node fetches those in vain. A liar gains nothing, since it could always start a fetch by claiming k chunks.
That can delay a real block: see [N-fetch24](bug-N-fetch24-behind-hopeless-blocks.md).
Among 135 on 10 to 14 Mbps, with a third withholding, a proposer died while it sent 4 MB, and five blocks of 1.3 MB followed. Each validator received half as much again as before,
and 3 pairs of 440 passed 2 s, where 1 did. The worst took 2.13 s, and 2.02 before (simulated, one seed).

**Attacked.** Among 250 the last asker had the block after 2.1 to 4.3 s on seeds 7101 to 7120. With a third that claimed it falsely for the first 1 or 2 s, it took 3.9 and 2.6 s (one seed).

**What is left.** A false claim counts as having been on offer. So once a fetch has failed on a claim of the whole block, no part that turns up later starts one in this way (scripted). Test: `known_issue_n_fetch23_…`.
Counting only the starts of overdue fetches mended that test, and was left out: a liar need only claim later.

**Mended since.** A fetch starts short if more is on offer than the node has ever checked, so claims leave no mark. Test: `a_false_claim_does_not_keep_…`. A part that is claimed and never sent is now tried every 2 s while a client waits.
