# C101: a takeover never ended where the voters had spares too

**Found by** the test of [grants](../grants.md).

**How it showed.** Three spares waited for each other. So did one spare and a voter whose own spare was gone, with one of four down. It came with the fix of S18.

**Cause.** A process that cannot rule out its own twin gave no vote.

**Fix.** A process that stops tells its twin. Spares that need each other take over [once every validator answers them](../the-keys-own-word.md), since no quorum is then left for their twins. The first fix, a vote after 45 s, reopened S18.

**Test.** `spares_that_need_each_other_take_over_…` in `crates/signing/tests/signer`.

**Cost.** The other side of that partition must stop: three validators of four whose spares are silent, with the fourth down.
