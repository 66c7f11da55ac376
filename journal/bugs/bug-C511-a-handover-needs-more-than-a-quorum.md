# C511: a clean handover needs more than a quorum

**Found by** the test of the operator's manual, on real processes.

**How it showed.** With exactly a third of 6 or 12 validators away, a key signed. After a clean stop its spare said `key_is_contested` until they returned.

**Cause.** Taking a released key needs over two thirds, since any number of new hosts may have the release. A spare was held to that too, though the release names it alone.

**Fix.** The named successor needs most of the voters, as an heir does. Any other host still needs over two thirds, so the two share as many voters as a holder and a new host do.

**Test.** `test_a_clean_handover_needs_no_more_than_a_quorum`.

**Cost.** None.
