# W423: the feed passed blocks that spread after its node went away

**Found by** the test of the clients, on real processes.

**How it showed.** A proposer was cut off for 6 s. A validator stopped just before the cut healed, and stayed away for a retention. A dozen certified blocks had no line in its feed. So had those of the first 2 s of a cut at a follower on bulletins, which notices a cut later than the feed assumed.

**Cause.** The feed called each slot before the live ones heard, for good. But a header that was signed in time can leave its proposer at any time in the retention.

**Fix.** `Stragglers` takes those slots back after an absence of over two thirds of a retention. The outage then begins at the first retained slot that had no line.

**Test.** `tests/run --bug W423`, and `an_absence_of_most_of_a_retention_…`.

**Cost.** Such an outage is up to a retention longer, and can name blocks that the reader has. An absence of between two thirds and a whole retention now has one too, unless its slots all had blocks.

**What is left.** A block that spreads in the last seconds of its retention, while the node is down for just those seconds. The node gets the same inputs as if the slot were empty, since no peer lists a deleted block. So only an outage for every empty slot that expires during any restart would close it, and a chain with rounds or several proposers would have one at each restart. We first drew the line at half a retention. That gave outages in `faults_that_are_shorter_than_the_retention_…`, whose faults last a little longer.
