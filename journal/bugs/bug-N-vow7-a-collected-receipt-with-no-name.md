# N-vow7: an old signer's receipt counted if a collector brought it, though others had named a later set

**Found by** a tester. It is what the fix for [N-mend5](bug-N-mend5-an-old-signer-of-an-ended-set.md) had left.

**How it showed.** As there, but the path between the proposer and the signer of `1192605` was cut. After 3 s it certified with 5 of 1,006 of the stake.

**Cause.** A nameless receipt from out of reach counts in the end. Only those of links were weighed against what others had said.

**Fix.** While any peer claims another set for the slot, a collected receipt counts only with a name, or if its signer is linked and lists the proposer's set.
That is not so while over a third of the contacts run `1192605`. Most receipts then have no name, and one liar would stop every certificate of a large network. That stays part of W1.

**Test.** `nor_do_those_that_a_collector_brings_with_no_name`, in `swarm/tests/names.rs`.

**Cost.** [N-vow6](bug-N-vow6-a-claim-was-never-taken-back.md): during an upgrade, a liar can keep such signers from counting.
