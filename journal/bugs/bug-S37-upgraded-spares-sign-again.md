# S37: spares that start first at the upgrade sign a told slot again

**Found by** the test of the operator's procedures.

**How it showed.** Three of four validators had hot spares. All nodes stopped cleanly for the upgrade from `2e02cc78`, and the spares came up first. They were ready in 3 s, and one signed a certified slot again. Spares whose directories are of format 5 wait. A restart of `2e02cc78` alone does the same.

**Cause.** A directory of format 4 has no `grants` and no `traces.gap`. So `Signer::on_grant_news` takes a spare's for a sole disk, and its empty witness record vouches. The changelog does not say to start the spares last.

The script needs `2e02cc78` as `$SWELL_FORMAT_4`.

**Fix.** A used disk with no file of grants, no signature and no block of another key is taken for a spare's, if it was told slots beyond the chain's first. It reports a gap for those. A spare that was active earlier has records, and is still not recognised.

**Test.** `used_disks_that_have_no_role_…` in `crates/signing/tests/signer/gaps.rs`, and its script.

**Cost.** A chain that has passed slots and has had no block loses two more at the upgrade.
