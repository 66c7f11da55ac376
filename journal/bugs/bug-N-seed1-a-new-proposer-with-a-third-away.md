# N-seed1: a proposer that has just restarted loses its turn while over a third of the stake is down

**How it showed.** Seed 5410075 of the search broke P5c, and `702784d` passes it. A block was signed 6.1 s after its publish call.

**Cause.** One validator of 30 had 44% of the stake, and was dead. The proposer had restarted in the slot before its turn. It had answers from all the others, which is under two thirds,
so it withheld the two slots of its start, and signed as soon as that validator was back and had answered. Its damaged disk played no part: with the disk kept, the wait was 6.3 s.
This is the cost of [W2's fix](bug-W2-signing-twice-after-a-lost-disk.md). The checker excuses it only where over 35% are down by number, and that has been left so.

**Not mended, since a mend would bring W2 back.** Take a second run, in which the node signed that slot early, as it may. Only the dead validator got the block, and the node was then restored from a copy of its disk.
It has the same disk, clock and answers in both runs, so a rule that signs in one signs twice in the other.

**Test.** `scenarios/known-issues/N-seed1-a-new-proposer-with-a-third-away.toml` is expected to fail. It broke on 12 seeds of 12. With 30% of the stake down it held on 4 of 4, as it does at `702784d` with 44%.
