# M39: a spell of loss stalls a proposer's blocks long afterwards

**Found by** the test of clients' records.

**How it showed.** Up to 21 s after a spell of 30 to 55% loss, a frequent proposer's blocks were accepted and got no certificate in 6 s. Some reached nobody.

**Cause, fix and cost.** Those of [K20](bug-K20-a-spell-of-loss-stalls-supplies.md). The estimate begins to climb within 2 s of the spell's end.

**Test.** Its script. After ten spells, each of 190 later blocks had its certificate in 5 s.
