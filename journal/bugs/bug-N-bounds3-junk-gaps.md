# N-bounds3: headers with no block behind them delayed the refill of older custody

Found by reading the fix of [C17](bug-C17-a-full-catalog-halts-the-chain.md).

**How it showed.** Each scheduled header whose lane a node lacks is a gap, and it looks at the newest 128 and at 128 others every 6 s. Gaps that nobody could fill stayed in that turn.
Behind 13,000 of them, which a third of the stake can sign with 20,000 slots retained, a real gap waited 600 s.

**Cause.** The window moved over all gaps in the order of their slots. And within it the newest were asked about first, out of one budget of 100 questions a second, so a gap could pass through
the window with no question asked.

**Fix.** Proposers take turns in the window. A gap that is filled, or was never open, hands its place to its proposer's next. Questions go first to the gaps of those proposers on which the fewest have
been wasted: all that follow a lookup's first wave, unless the gap is then filled. So such headers delay their own signer's blocks, and others' by one turn of 6 s for each 128 liars.

**Tests.** `headers_with_no_block_do_not_keep…` in `recovery/gaps.rs`, with 1, 13 and 333 liars, and `thousands_of_headers_with_no_block…` in `swarm/tests/fetching.rs`, where every link is asked within 15 s.

**Cost.** Beyond the newest 128, custody no longer returns strictly newest first. Each gap also takes its proposer's key in memory.

**What failed.** Counting only the questions about gaps that had left the window. The newest 128 then took the whole budget, and were never charged.
