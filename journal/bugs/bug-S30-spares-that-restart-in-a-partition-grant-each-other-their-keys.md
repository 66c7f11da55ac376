# S30: spares that restart in a partition grant each other their keys

**Found by** the second test of grants.

**How it showed.** Two spares at one site restarted in a partition, and signed within 10 s.

**Cause.** The disk does not say that a process was a spare, and a doubtful answer counts as support.

**Fix.** The disk says that it is a spare's. A new disk does not vote while a voter says that its own key is held, and no spare grants it that key.

**Test.** `two_spares_do_not_take_over_in_a_partition_in_which_they_restart` in `crates/signing/tests/signer`.

**Cost.** A restart no longer forces a takeover.
