# C18: one validator made honest ones ban each other

**Found by** a tester, with a hostile validator among three unchanged nodes.

**How it showed.** Honest nodes banned each other for `BadHeader`, and an honest block was missing until the bans ended.

**Cause.** Another signature for a known block is checked only while a budget lasts, and `Catalog::admit` gave the same `Ok` with or without that check.
A recipe carries its block's signature, which its own does not cover, and `admit_blob` took that `Ok` for a check. So a liar spent the budget with
stand-ins, and then announced a recipe with one bit of the block's signature flipped. The victim passed it on, and its peers checked it.

**Fix.** `Checked<T>` can only be made by signing or by checking every signature in it, and the catalog takes a peer's header or blob in no other form.
A budget can put a check off, and no longer skip it. The other budgets were read for the same mistake. Receipts and chunks are always checked, a stand-in takes only a commitment,
and a held announcement is never passed on. The budget for headers that are set aside did drop them in silence, which is W17.

**Test.** `a_recipe_whose_block_has_a_false_signature_is_not_passed_on_though_the_checks_are_spent`, in `swarm/tests/bounds.rs`.

**Cost.** One more check of a signature for each recipe.
