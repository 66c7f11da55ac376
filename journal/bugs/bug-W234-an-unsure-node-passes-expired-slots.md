# W234: a node that has not caught up passes expired slots in silence

**Found by** the test of the operator's manual.

**How it showed.** A follower returned with an old roster. After 10 s its feed gave new blocks, and no line for the slots that had expired.

**Cause.** The outage was made only once the node had caught up, and blocks were given without that.

**Fix.** A node that is unsure of its headers reports the expired slots before an entry leaps over them, and then from time to time.

**Test.** `tests/run --bug W234`, and `no_sequence_of_faults_leaves_a_hole_or_a_false_outage`.

**Cost.** While that state lasts, outages can name empty slots, and slots with several proposers whose blocks were given.
