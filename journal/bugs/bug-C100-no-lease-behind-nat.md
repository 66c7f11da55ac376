# C100: validators behind NAT stopped signing with 30% offline

**Found by** three tests, and the scenario `half-behind-nat`.

**How it showed.** They stopped 20 s after half of the validators with addresses had died. It came with [grants](../grants.md).

**Cause.** Grants come only over links, and those validators have none to each other.

**Fix.** A key with no address counts all others with none. A successor must leave no such quorum.

**Tests.** `a_key_behind_nat_goes_on_…` in `crates/signing/tests/signer`.

**Cost.** After a crash, a new host of such a key needs validators with addresses and over a third of the stake, or all of them.
