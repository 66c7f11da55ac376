# W17: a liar made an honest holder forget who had signed a block

**Found by** a tester.

**How it showed.** A validator with an empty disk signed a slot again. An honest peer that had fetched the first block, and had been sent its header, answered it and said nothing of that.

**Cause.** A header that could not be judged was kept only if its root had a stand-in, and a liar's header for the same root prevented that. And all peers shared 100 checks a second for such headers, which a liar could use up.

**Fix.** Any refused header of a validator's goes into its signer's trace ([W16](bug-W16-a-warning-named-no-slots.md)), whatever the catalog has of its root. Each peer has a part of the budget that nobody else can spend,
and each Find, Watch or Want pays for the headers that answer it (`catalog/glances.rs`). A node fetches no block without such a question.

**Tests,** in `swarm/tests/signing.rs`: `a_liars_twin_does_not_make_a_holder_forget_who_signed` and `nor_does_a_flood_of_stand_ins`.

**Cost.** A header that comes before its proposer's name is checked twice. A refused header has the traces written and synced, once a second at most.
