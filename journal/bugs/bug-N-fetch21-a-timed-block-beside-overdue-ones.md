# N-fetch21: a liar's block that ends just in time delays the next at a node that is catching up (open)

**How it showed.** In an attack on the last rule of [M5](bug-M5-a-decoy-holds-up-a-block.md), by which a late block keeps its place if it will be in within 4 s.
Two of 12 catch up, and a liar sends its block 2.4 s ahead of an honest one. This is the worst honest block, where 2.8 s are promised (simulated, seeds 101 to 106):

| the liar's block | now | at `702784d` |
|---|---|---|
| 3 MB, of which it drops 30% | 2.2 to 4.7 s, late on three seeds | 2.4 to 2.6 s |
| 4 MB, of which it drops 10% | 2.9 to 5.1 s, with the promise broken on four | 2.7 to 3.1 s, broken on five |

Six smaller or earlier blocks stayed within 2.4 s, on two seeds each.

**Cause.** In the two runs that were looked at, the liar's block was still coming for the first 0.7 s of the honest one, which then passed its 2 s. Old blocks give way only until then, so it shared the link with overdue ones from there on.

**Tried, and failed.** To keep the place only for a block that will be in within 3 s took the four worst runs from 3.1, 4.1, 4.7 and 5.1 s to 2.8, 4.0, 3.3 and 4.6.
To delete the rule gave the same figures. So the rule is a part of the cause, and the rest is presumably the backstop's share. Neither was kept, since the rule is what keeps live blocks from 12 s where there are no pauses.

**Test.** `scenarios/known-issues/N-fetch21-a-timed-block-beside-overdue-ones.toml`.
