# C134: restarted keys without their spares and a new host wait for each other

**Found by** the test of the fixes of S34 and S35.

**How it showed.** Two of four validators whose spares had died restarted cleanly, while a third was replaced on a new host after a crash. All four were up, but signing did not resume. Those fixes caused this.

**Cause.** A retired disk votes only if no voter answers as a spare. The new host answers so until it has its key, for which it needs one of them.

**Fix.** A disk retires only if it [hands the key over](../handing-over-a-key.md) to a spare that stands by.

**Test.** `hosts_that_have_stopped_without_…` in `crates/signing/tests/signer/sites.rs`, and its script.

**Cost.** None.
