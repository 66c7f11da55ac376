# N-keep5: a new set's silence makes a block of the old one expired

**Who found it.** A tester, in the mend of W13. `1192605` has it too.

**How it showed.** On a fast chain, a block's signers left the set, and could not be reached. A node called the block expired at the age of 12 s.

**The cause.** Only the current set was weighed.

**The fix.** Two thirds are needed of every set that has begun and not expired, and of the named slot's.

**Tests.** In `swarm/tests/debts.rs`: `the_silence_of_a_new_set_does_not_make_a_block_of_the_old_one_expired`.

**What it cost.** If over a third of an old set has been shut down, such gets say `catching_up` until that set has expired.
