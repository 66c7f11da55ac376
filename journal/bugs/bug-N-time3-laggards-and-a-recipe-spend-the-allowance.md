# N-time3: laggards and a recipe spend the allowance

**How it showed.** In search seed 5912641, six honest validators of which two lagged had a block of 334 kB after over 6 s, and no certificate in 5 (simulated). Some of its items, of about 20 bytes, had gone ahead.

| cause | fix | tests |
|---|---|---|
| A refusal counted for one transfer. So the laggards took seeds of each blob, the recipe and the block, whenever the others were at their limits | An entry that has refused in this slot gets one burst until it reports | `an_entry_that_has_refused_in_this_slot_…`, and the regression `laggards-refuse-each-transfer-of-a-slot` |
| A recipe is seeded until its block has spread. When it was not enough, all `n` of its chunks went to nodes that had it | After a More for the block, it stops once most monitors hold `k` | `a_transfer_that_is_to_end_…`, and the regression `a-recipe-is-seeded-twice-over` |

Of 60 other seeds of that scenario 10 broke P5c; with the first fix 7, and with both 2. Later 6 of 80 did, and since the fix for [N-pith1](bug-N-pith1-refused-seeds-spent-the-allowance.md) none of 300. One of those six is `scenarios/items/tiny-items-and-two-laggards`. Liars could use the second fix: see [N-rows1](bug-N-rows1-liars-end-the-seeds-of-a-recipe.md).

**Cost.** An entry that has caught up since it refused waits for its second burst until it has reported, or 0.6 s if it is no monitor. Blocks with no blob are not affected.
