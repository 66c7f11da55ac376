# W123: a cut ends verifying by a retained set

**Found by** the test of clients.

**How it showed.** After a cut in which over 100 slots passed, a node said `no_validator_set` of a certificate that it had verified before.

**Cause.** That of [W118](bug-W118-a-restarted-node-has-no-set-for-a-retained-certificate.md).

**Fix.** The same.

**Tests.** The same, and its script.

**Cost.** None.
