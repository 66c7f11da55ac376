# S6: an emptied validator that had been alone signed before it asked its peers

**Found by** the test of signing, and random history 731028.

**How it showed.** It signed a slot of its lone set again, although a later set's validators had the header.

**Cause.** Sets are added one by one at a start. The inquiry ended for good while only a lone set was known.

**Fix.** An inquiry that had nobody to ask begins again once a set has other validators. A first fix did that only if the first set was lone, and the history still failed.

**Tests.** `an_emptied_founder_asks_…` and `so_does_an_emptied_validator_…` in `crates/signing/tests/signer/takeovers.rs`.

**Cost.** A lone validator waits up to 3 s when it is first given a set with others.
