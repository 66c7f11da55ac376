# O1: a founder's spare displaced the active process

**Found by** the test of signing.

**How it showed.** Half of the time, the active process yielded to a spare that had just started.

**Cause.** That of [S6](bug-S6-a-founder-asked-nobody.md): the spare's inquiry was over at once, so it called itself active.

**Fix.** That of S6.

**Tests.** `a_founders_spare_does_not_displace_…` in `crates/signing/tests/signer/takeovers.rs`.

**Cost.** None.
