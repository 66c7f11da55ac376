# S37: spares that start first at the upgrade sign a told slot again (open)

**Found by** the test of the operator's procedures.

**How it showed.** Three of four validators had hot spares. All nodes stopped cleanly for the upgrade from `2e02cc78`, and the spares came up first. They were ready in 3 s, and one signed a certified slot again. Spares whose directories are of format 5 wait. A restart of `2e02cc78` alone does the same.

**Cause.** A directory of format 4 has no `grants` and no `traces.gap`. So `Signer::on_grant_news` takes a spare's for a sole disk, and its empty witness record vouches. The changelog does not say to start the spares last.

The script needs `2e02cc78` as `$SWELL_FORMAT_4`.

**Test.** `tests/bugs/run S37`.
