# N-sync4: a peer's leap of one second kept a node from signing for eleven

**How it showed.** Seed 2310330 of the search, which passes at 702784d. A validator with over a third of the stake was asked its slot while its clock was ahead for 0.9 s.

**Cause.** The fix for W2. The proposer rightly took itself to be behind, and then stood by that answer until it happened to draw the same peer again.

**Fix.** While a node with a clock is behind, it asks one of the peers that are ahead at each housekeeping, and each at most once in 1.5 s.

**Test.** `tests/regressions/a-peers-clock-leaps-for-a-second-2310330.toml`, which breaks P5c without it.

**Cost.** Four short questions a second while a node is behind.

**What failed.** Nothing else was tried.
