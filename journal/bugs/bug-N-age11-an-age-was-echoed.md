# N-age11: validators echoed a wrong age for good

**Who found it.** A tester, in the mend of N-last3.

**How it showed.** After a rolling change from `retained_slots` to the default, a cut-off node called a block of 9 s expired.

**The cause.** A node with no promised time said that all slots had had theirs, and each passed on what it had heard.

**The fix.** A validator tells its peers only what it has seen for itself, and nothing if no time is promised. A frontier that goes back takes its earlier readings with it.

**Tests.** `a_validator_does_not_echo_which_slots_its_peers_call_aged`, in `swarm/tests/debts.rs`, and `slots_that_were_taken_back_have_not_begun`, in `catalog/retention.rs`.

**What it cost.** For ten minutes after most validators have restarted, a young node must ask its peers.
