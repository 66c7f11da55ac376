# C462: one host could spend all of a sentry's signature checks

**Found by** a reading of what strangers can cause.

**How it showed.** It did not show on real processes: the test of followers sent 56,000 false proofs a second, and three restarts were not delayed. By the code, a true proof then had one chance in 56.

**Cause.** All hosts shared one budget of 1,000 checks a second.

**Fix.** Each host has ten a second. The last eight hosts that have proved the key need nothing of the common budget.

**Test.** `one_host_keeps_out_no_other_…`.

**Cost.** 32 kB at a sentry. A hundred hosts can still delay a node's first proof from a new host.
