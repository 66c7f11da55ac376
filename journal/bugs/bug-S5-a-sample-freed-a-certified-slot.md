# S5: a sample let an emptied key sign a certified slot again

**Found by** the test of large sets.

**How it showed.** Of 136 validators, 37% had certified a slot. The key started on a new disk among the rest, and signed it again.

**Cause.** A sample passes with little over half of the stake, and was taken for two thirds.

**Fix.** A sample frees only the slots that the key could not have signed before. For the others the node asks on, until two thirds of the stake have answered.

**Tests.** `a_sample_does_not_free_a_slot_…` in `crates/signing/tests/signer/starts.rs`.

**Cost.** A turn just after a restart needs two thirds of a large set to be dialled, or is lost if slots follow the clock. A chain's first slots still go by the sample.
