# N-pith1: a block took 6.3 s if all were told of its round a moment late

**Found by** a tester.

**How it showed.** Five validators with rounds and no faults. The others were named each round 0.2 to 0.6 s after its proposer, and every block and certificate took 6.3 s.

**Cause.** An early header is refused after 150 ms, and its pieces were dropped. The proposer allows for a third of its entries to waste their seeds. Here all did, and by then it had spent its allowance.
With several lanes, a proposer that had some left seeded no entry again until that sent Watch, 2 s later.

**Fix.** The pieces of an early header stay for as long as the header is held, in a room of their own. An entry that reports chunks has taken the header, and is seeded again.

**Tried.** With 512 kB for each peer, blocks of 4 MB on fast links were still late. Keeping one block's worth of the allowance back until somebody had taken the header did not mend that, and made others later.

**Test.** `a_block_that_all_are_told_of_late_…`, in the simulator's `chain.rs`.

**Cost.** Up to 8 MB of memory, and 24 kB for each link. A liar can fill that room, and the block is then as late as before.

**What is left.** If the names are over 2 s late, clients have the block fetched by name meanwhile, all from the proposer. Among 16, a block of 4 MB then waits for the cap to end. Test: `known_issue_n_pith1_…`.
