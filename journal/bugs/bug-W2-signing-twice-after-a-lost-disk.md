# W2: a node signed two roots for a slot, after it lost its disk

**How it showed.** In five ways, beside a guard that could not be read. The node came from a backup, and its peers had pruned the header. The roster file had one validator, so it asked
nobody. Its own stand-in hid the header. Its peers had the block only under stand-ins. Or the one peer in reach had missed the block.

**The cause.** Signing waited for three answers of any slot, or for one and 3 s, once for the whole process. The catalog returned for a known block before it noted the node's own header, and dropped
a header that it replaced by a stand-in.

**The fix.** Only a peer that is not ahead, and goes by the same set, is a witness. A node may sign an epoch's slots once those who are not witnesses hold a third of its stake at most, so that a signer of any
certificate has answered. With fewer it begins after 3 s, and withholds the slots that it could have signed before it started. It never signs while it is behind or outvoted. A header
of its own is noted first of all, and peers keep aside the signed headers behind their stand-ins. A peer that has only the stand-in, as after a restart, says so and does not vouch. [The guarantees](../../docs/guarantees.md#catching-up) have the rules.

**Tests.** `swarm/tests/readiness.rs`, one for each way, and others that a new network, and a node among a third of liars, still begin.

**The cost.** A node that starts asks all its contacts one short question, and is ready when two thirds of the stake have answered, or 3 s after the first. While over a third of the stake does not answer, it
loses a turn that falls in the two slots of its start, or 3 s of shorter ones. The wire gains one optional message, which earlier releases skip.

**A second reader** took out `Unsure` and the urgent check of a node's own header, and saw their tests fail. Real networks of 4 and 7 that mixed this build with the one before began, and restarted.
Liars could also take turns, or vouch: see [N-sync2](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md). Peers' restarts and unread disks are in [N-sync3](bug-N-sync3-stand-ins-cost-a-restarted-node-a-turn.md),
and signers that forgot the header in [N-ready2](bug-N-ready2-a-signer-forgot-the-header.md).

**A chain that seemed new.** Where no peer knew of a block, a node withheld only the slot that it started in. So with one ignorant peer it signed again the slot that it had signed early, or any that its
chain told again from the first. That exception now needs evidence that a lost disk cannot give: `swell init` leaves `key.unused` beside each key, which the first start deletes. Without it, and with a clock, the withheld slots are all that it could have signed. With told slots nothing bounds those, so it signs nothing until two thirds
have answered, by number or by stake, or somebody knows of a block. Tests: `with_one_ignorant_peer_a_wiped_node_does_not…`, `with_a_clock_and_one_ignorant_peer…`, and `half_of_a_new_network_begins…` in `cli/chain.rs`.
That costs a new network with other keys, and over a third away, one more slot if it has a clock, and its start if it has not; a chain that votes could not go on then either. Above 128 validators 16 answers still begin it,
or one of which half cannot be dialled would never start. At first there was no mark, and half of a network that was fresh from `swell init` could no longer publish.

**What cannot be mended.** All that a node knows is its key, its disk, its clock or told slots, and its peers' answers. Take two runs of four validators, A to D.

1. The network is new, its chain tells the slots, and D is offline. A must sign some slot, since 30% may be offline for good.
2. A has signed that slot, and only D has the block. A loses its disk, its chain tells the slots again, D is cut off, and B and C never saw the block, have lost their disks, or lie.

A has the same inputs in both, so a rule that signs in the first signs in the second. Test: `known_issue_w2_…`. The same holds with over a third away, between a chain that has come as far as the peers in reach say,
and one that tells old slots again to a node whose peers are stale or lie. To refuse there would end all publishing after a restart for any node that reaches under two thirds, as behind NAT. A jury's sample
must pass with two thirds and fail with one third, so it draws its line at half.

**What failed, with a clock.** That proof does not hold for a clock, which bounds what a node can have signed: it could withhold the slots of its start whoever answers. A third reader built that for the
cheapest case, an empty disk and a key without the mark, and a real network of one then no longer signed again. But the node loses its turn though every peer is honest and answers, and three fault tests that require
that block broke P2a: `cold-start`, `faults/stampede` and the regression `publish-while-catching-up-3271`. To spare a chain with no blocks would save only the first, and to spare a node that all have answered would let one silent liar take its turn.
An old disk looks like a sound one, so to cover it every restart would cost those turns. It was taken out again. Test: `known_issue_w2_with_a_clock_…`.

Other evidence was weighed. The genesis bounds nothing that the clock does not. Stake is what is counted already. The mark of a new key cannot be demanded of every new network, since a chain
may make its own keys. Nor is it proof: a copy of the key's folder from before the first start brings it back, and the old exception with it. A mark of use is lost with the disk.
