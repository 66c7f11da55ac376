# K20: a spell of loss leaves a node's supplies out of reach (open)

**Found by** the test of clients' records.

**How it showed.** Five validators had three proposers in each slot of 300 ms. After 4 s with 55% loss, one took its uplink for 0.3 Mbps. It was ready and confirmed a supply of 50 kB, which a peer still called *missing* after 30 s. 2e02cc78 shows it too.

**Cause.** By reading: `Controller::on_traffic` takes random loss for overload, even at a rate that the node's own traffic limits. No test of the link runs while its turns are frequent, so the estimate stays.

**Why it is open.** There was no time for an attempt.

**Test.** Its script, which is expected to fail.
