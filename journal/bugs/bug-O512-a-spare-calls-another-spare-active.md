# O512: a spare calls another spare active

**Found by** the test of the operator's manual, on real processes.

**How it showed.** After a backup was restored beside a spare, both hosts were spares. `swell promote` failed at one, and said that the other was active.

**Cause.** It refused every standby, whatever the rank of the twin that it stood by for.

**Fix.** A process that stands by for another spare can be promoted.

**Test.** `test_either_of_two_spares_can_be_promoted`.

**Cost.** None. One of the two still needs that promotion.
