# N-liars2: liars that turn as the recipe comes

**How it showed.** A third won the subscriptions, behaved while items went ahead, and withheld from 0.1 s before the block. Among 12, 5 blocks of 10 took over 2.8 s, the worst 4.7 s (simulated; 2 of 10 at `702784d`).
[T3's second fix](bug-T3-rations-and-refused-recipes.md) left 2 of those, and 1 of 10 among 36.

**Cause.** A node that had got round its lying providers still took their silence to mean that it alone had the recipe, and rationed it. Its neighbours then needed the whole block, which was rationed too, until providers that lied or waited said that they had it.

**Fix.** Among up to 128 validators a lane counts as having flowed if any member but the proposer has sent chunks, and a ration ends on the word of over a third of all.

| 10 seeds, simulated | 9 | 12 | 18 | 36 |
|---|--:|--:|--:|--:|
| the worst block before, in s | 2.40 | 4.73 | 2.29 | 3.40 |
| after | 1.05 | 1.81 | 2.25 | 2.24 |

**Tests.** `items/four-of-12-turn-as-the-block-comes` and `items/twelve-of-36-turn-as-the-block-comes`.

**Cost.** A ration that holds somebody back asks up to 127 validators twice a second. A lying proposer's fellows can keep a lone holder from rationing its recipe by sending it a chunk each, where they had to be its providers. The block's own ration begins as before.

That cost breaks a lone holder's cap, and is listed under N-audit4. With the rule for rare chunks switched off by hand, which is the most that such fellows can achieve, a lone holder among 80 sent 4.5 MB for a block of 1 MB (simulated).
Among 16, with a recipe half as long as its block, two fellows take it from 0.12 of the cap to 3.3 (scripted): `known_issue_n_liars2_…`.
The rule stays, since without it a block of an honest proposer takes 4.7 s again, and liars that had won the subscriptions could do the same before. The tests still pass without the wider set of witnesses, which thus has none.
