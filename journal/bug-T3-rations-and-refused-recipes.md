# T3: an empty cache waits out a ration, and a refused recipe throttles its block

**How it showed.** Among seven honest validators, one with an empty cache had the block after 4.2 to 5.6 s. When a late epoch gave a slot to another proposer, its block took 5.7 s.

**Cause.** A ration ended on the word of providers, and a network of one lane has none. And a peer that had refused a recipe had no limit, so it never said More.

**Fix.** With one lane, a ration ends when over a third of the lane-mates hold the block. Refusing a recipe counts as More for its block.

**Tests.** `items/empty-cache-in-one-lane` broke 19 of 20 seeds and now none, with 0.80 s at worst. `items/refused-recipe` broke 3 of 20 and now none, with 0.24 s at worst (simulated).

**Cost.** None was measured. The rightful proposer's recipe is still refused, so its block goes plainly.
