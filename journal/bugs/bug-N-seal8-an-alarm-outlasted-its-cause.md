# N-seal8: nodes stayed outvoted for 20 s after every validator had the set

**Found by** a tester. It came with the second fix for W24.

**How it showed.** Among 140, one validator with 55% was given a set 12 s late. Some nodes were not ready until 22 s after that.

**Cause.** Neighbours that were outvoted kept each other polling, and so kept the rich one's old word. No word was asked for again within 30 s.

**Fix.** When any link says that it is outvoted no longer, those that differed are due at once. The news so spreads from their own neighbours.

**Test:** `it_asks_them_again_as_soon_as_one_link_is_outvoted_no_longer`, in `swarm/tests/rosters.rs`.
