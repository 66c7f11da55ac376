# W2: a node signed two roots for a slot, after it lost its disk

**How it showed.** In five ways, beside a guard that could not be read. The node came from a backup, and its peers had pruned the header. The roster file had one validator, so it asked
nobody. Its own stand-in hid the header. Its peers had the block only under stand-ins. Or the one peer in reach had missed the block.

**The cause.** Signing waited for three answers of any slot, or for one and 3 s, once for the whole process. The catalog returned for a known block before it noted the node's own header, and dropped
a header that it replaced by a stand-in.

**The fix.** Only a peer that is not ahead, and goes by the same set, is a witness. A node may sign an epoch's slots once those who are not witnesses hold a third of its stake at most, so that a signer of any
certificate has answered. With fewer it begins after 3 s, and withholds the slots that it could have signed before it started. It never signs while it is behind or outvoted. A header
of its own is noted first of all, and peers keep aside the signed headers behind their stand-ins. A peer that has only the stand-in, as after a restart, says so and does not vouch. [The guarantees](../docs/guarantees.md#catching-up) have the rules.

**Tests.** `swarm/tests/readiness.rs`, one for each way, and others that a new network, and a node among a third of liars, still begin.

**The cost.** A node that starts asks all its contacts one short question, and is ready when two thirds of the stake have answered, or 3 s after the first. While over a third of the stake does not answer, it
loses a turn that falls in the two slots of its start, or 3 s of shorter ones. The wire gains one optional message, which earlier releases skip.

**A second reader** took out `Unsure` and the urgent check of a node's own header, and saw their tests fail. Real networks of 4 and 7 that mixed this build with the one before began, and restarted.
A wiped node with one ignorant peer still signed slot 500 if its chain told that first. A first slot beyond the live ones is now withheld (`with_one_ignorant_peer_a_far_slot…`), which costs that turn to a new network
that begins at such a slot with over a third away. Liars could also take turns: see [N-sync2](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md).

**What is left.** Without two thirds, a wiped node whose few peers know of no block at all, and whose chain tells the slots again from the first, sees just what a node of a new network sees, which must begin.
Test: `known_issue_w2_…`.
