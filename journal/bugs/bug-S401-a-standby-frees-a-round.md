# S401: a host that stands by frees a round that it has signed

**Found by** the test of the core.

**How it showed.** A host signed a round and, early, the next height's first. It restarted, and yielded to its spare, which signed that round again.

**Cause.** S70's last fix was only in the release. The beacon of a standby had its own copy of the test, without the rounds.

**Fix.** Both ask `Claimant::can_state_signatures`.

**Test.** `test_a_host_that_stands_by_frees_no_round_…`.

**Cost.** That spare skips the slots that its twin had claimed.
