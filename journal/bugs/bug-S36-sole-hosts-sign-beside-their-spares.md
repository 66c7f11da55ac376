# S36: hosts whose spares were stopped cleanly sign beside them

**Found by** the test of the fixes of S31, S34 and S35.

**How it showed.** Two of four validators stopped their spares cleanly, and then their site, which had a third. The spares started and took over beside the fourth. The site returned in a partition, and both processes of a key signed one slot.

**Cause.** A disk whose spare has stopped is sole, and is not retired at its own stop. Its release makes the spare's disk active, so each pair votes for itself.

**Fix.** A twin's stop no longer makes a spare's disk active. Only [a handover](../handing-over-a-key.md) or a quorum's grants do.

**Test.** `hosts_whose_spares_were_stopped_…` in `crates/signing/tests/signer/sites.rs`, and its script.

**Cost.** Two of four whose spares were down at their clean stops fail over only once every validator answers.
