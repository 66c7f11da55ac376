# N-bounds3: headers with no block behind them delay the refill of older custody

**Open.** Found by reading the fix of [C17](bug-C17-a-full-catalog-halts-the-chain.md).

**How it shows.** Each scheduled header whose lane a node lacks is a gap, and it looks at the newest 128 and at 128 others every 6 s. Gaps that nobody can fill stay in that turn.
Behind 13,000 of them, which a third of the stake can sign with 20,000 slots retained, a real gap waits 600 s. Clients' requests do not wait.

**The test.** `known_issue_n_bounds3_headers_with_no_block_keep_an_older_gap_waiting`.

**Weighed, and not built.** A wider window costs a lookup on every link for each gap. Turns by proposer would leave honest proposers two thirds of it.
