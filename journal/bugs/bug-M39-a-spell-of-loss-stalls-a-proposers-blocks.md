# M39: a spell of loss stalls a proposer's blocks long afterwards (open)

**Found by** the test of clients' records.

**How it showed.** Up to 21 s after a spell of 30 to 55% loss, a frequent proposer's blocks were accepted and got no certificate in 6 s. Some reached nobody.

**Cause.** That of [K20](bug-K20-a-spell-of-loss-stalls-supplies.md).

**Why it is open.** There was no time for an attempt.

**Test.** Its script, which is expected to fail.
