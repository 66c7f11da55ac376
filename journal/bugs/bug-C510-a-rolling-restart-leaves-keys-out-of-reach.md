# C510: a rolling restart leaves keys with spares that nobody can dial

**Found by** the test of the operator's manual, on real processes.

**How it showed.** Three of four keys had spares without `advertise`. After the manual's third restart all three stopped for good, with all seven processes up.

**Cause.** Each restart leaves the key with its spare, and the roster's address then leads to a standby. Two such spares never link, and nothing gave a key back.

**Fix.** A process that lacks a quorum yields to its standby, if the roster has an address for the key, it advertises none, and no validator has ever dialled it.

**Test.** `test_keys_go_on_after_a_rolling_restart_beside_plain_spares`.

**Cost.** The key is not ready for about 4 s first. Without a quorum for another reason, such a process may hand over needlessly, once a minute at most.
