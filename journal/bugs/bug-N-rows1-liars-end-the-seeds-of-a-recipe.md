# N-rows1: liars end the seeds of a recipe

**How it showed.** Among 16, five liars asked for more of a compressed block, claimed to hold its recipe, and dripped what they relayed. In one seed of 50 the block took 3.4 s, where it had taken 1.85 before
[N-time3](bug-N-time3-laggards-and-a-recipe-spend-the-allowance.md) (simulated).

**Cause.** That fix stopped a recipe's seeds after any peer's More, once most monitors held `k` chunks. Liars can send the More, and be two thirds of that majority.

**Fix.** The seeds also go on while any monitor has reported fewer than `k`.

**Tests.** `a_transfer_that_is_to_end_goes_on_…`, and `scenarios/items/liars-end-the-seeds-of-a-recipe.toml`.

**Cost.** A liar that reports too few chunks keeps the seeds going, as they did before N-time3.
Of 60 seeds of N-time3's own scenario, 3 now break P5c, with a block of over 6 s; with N-time3 alone 2 did, and before it 10, these three among them.

**Tried.** To wait for monitors that have not reported, too. That gave the same results, with more code.
