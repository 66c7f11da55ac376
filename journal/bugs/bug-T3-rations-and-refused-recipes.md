# T3: an empty cache waits out a ration, and a refused recipe throttles its block

**How it showed.** Among seven honest validators, one with an empty cache had the block after 4.2 to 5.6 s. When a late epoch gave a slot to another proposer, its block took 5.7 s.

**Cause.** A ration ended on the word of providers, and a network of one lane has none. And a peer that had refused a recipe had no limit, so it never said More.

**Fix.** Among [up to 128 validators](bug-N-liars2-liars-that-turn-at-the-recipe.md), a ration ends when over a third of all contacts hold the block. Refusing a recipe counts as More for its block.

**Tests.** `items/empty-cache-in-one-lane` broke 19 of 20 seeds and now none, with 0.80 s at worst. `items/refused-recipe` broke 3 of 20 and now none, with 0.24 s at worst (simulated).

**A second reader** found the first fix, which was for one lane, too narrow. With three lanes a ration needed the word of both providers, of which one could be lying or waiting for that very ration.
Among 13, with four withholding and a quarter or half of the caches empty, 2 of 40 seeds broke the deadline, with up to 3.5 s. Now none does, though one takes 2.96 s (simulated). Test: `items/empty-caches-and-liars-in-three-lanes`.

A third reader ran 5 to 64 validators, with a quarter or half of the caches empty, and with none or a third withholding: 32 cases on 12 seeds each. None broke a promise, and the worst block took 2.07 s (simulated).

**Cost.** None was measured. The rightful proposer's recipe is still refused, so its block goes plainly.
