# C105: a retired spare kept its key from signing after a restart

**Found by** the test of [grants](../grants.md).

**How it showed.** Six of seven were up, but only one of two voters. It came with grants.

**Cause.** The disk remembered the twin until most voters had answered.

**Fix.** The next process needs only a plain quorum.

**Tests.** `a_restart_ends_the_need_…` in `crates/signing/tests/signer`.

**Cost.** That quorum need not meet a living twin's, if it is behind NAT or the key is rich.
