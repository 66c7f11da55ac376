# W48: a corrected region makes earlier aggregates look forged

**Found by** the test of proofs.

**How it showed.** After a region or address was corrected, every node and `swell verify` called a true aggregate forged.

**Cause.** An aggregate names its set's fingerprint, which covers the lanes. Any other fingerprint counted as a forgery.

**Fix.** If the validators' signature holds for the fingerprint that it names, and the node knows no such set, it answers `no_validator_set`. `swell verify` asks for the roster as it was. Signing a second fingerprint without the lanes was rejected: it would void every stored aggregate.

**Tests.** `an_aggregate_from_before_a_corrected_address_is_not_called_forged`.

**Cost.** Such an aggregate still verifies only with the earlier roster. A refused one can cost one signature check more.
