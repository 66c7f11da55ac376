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

That cost broke a lone holder's cap. With the rule for rare chunks switched off by hand, which is the most that such fellows can achieve, a lone holder among 80 sent 4.5 MB for a block of 1 MB (simulated).
Among 16, with a recipe half as long as its block, two fellows took it from 0.12 of the cap to 3.3 (scripted).
The rule stays, since without it a block of an honest proposer takes 4.7 s again, and liars that had won the subscriptions could do the same before. The tests still pass without the wider set of witnesses, which thus has none.

**The second fix.** Among up to 128 validators every recipe has a ration. Where it seems common, the reserve goes by the block's length: a quarter, or 128 kB. That is many times a usual recipe, so it holds back only one that could use up the cap.
Test: `fellows_cannot_keep_a_lone_holder_from_rationing_its_recipe`. Its cost is that those who ask one node for more of a recipe than that wait until over a third have it, or 5 s. What fellows can do with the block's own pieces is still N-audit4.

| tried | the cap, beside two fellows (scripted) | `four-of-12-turn-as-the-block-comes`, seeds 1 to 21 (simulated) |
|---|---|---|
| as it was | 3.3 | none late, 1.89 s at worst |
| other members count only if they sent a quarter of the chunks | 0.12, but 3.3 if each sends an eighth | not run |
| a reserve of `k / 3` where the providers were silent | 0.20 | 2 late, 4.7 s |
| a reserve of `k / 3` for every recipe | 0.20 | 7 late, 4.7 s |
| the fix | under 1 | the same 21 times as before |
