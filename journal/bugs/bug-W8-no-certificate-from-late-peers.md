# W8: no certificate, although every peer held the block

**How it showed.** Peers that learnt of a block 4.5 s late had all of it, and the proposer gave `not_dispersed` after 20 s. Publishing again, as the error
advises, gave `wrong_time`. A longer timeout did not help beyond 30 s.

**Cause.** Each peer was asked for its receipt once, and one that did not know the block dropped the request. A collector asked its lane-mates once too. A
publish had to be within a slot of its time, even of the same bytes. The search ended after 30 s, whoever still waited.

**Fix.** Each attempt asks again 32 of the collectors and of the peers that have not signed. A collector asks again, ever more seldom, those that have not
answered. The same bytes may be published for as long as they are retained and the guard lists their slot, which renews the search and seeds nothing. The driver tells the protocol each
second which certificates are awaited, and the search ends 30 s after the last such word.

The fix of W1 brought the bug back for a proposer whose peers had gone three slots ahead, since a node that is behind made no certificate. It now does if
validators with over two thirds of the stake say that they are still in the block's epoch. Then those who differ are too few to have shown it to be behind
by themselves, so liars gain nothing that silence would not give them (`a_node_that_is_behind_certifies_only_if…`).

**Tests.** The last three of `swarm/tests/publishing.rs`, and `receipts_that_are_overdue_are_asked_for…` there.

**Cost.** While a block has no certificate after 3.5 s, 32 small messages in 750 ms, from the proposer's overhead. Other bytes for an old slot of one's own
are now encoded before they are refused, with `already_signed`.

**A second reader** broke it twice. With several lanes, a late peer fetched only its lane, and so never signed, however often it was asked. It now fetches the
whole block if it is still asked after 2 s (`a_late_peer_fetches_more_than_its_lane…`). That costs a download for each such block, at the priority of custody. A
hostile lane-mate can cause it only for the last eight heights.

And the relaxed gate brought back W1's false certificate for a node with most of an old set's stake: with 60%, one liar's 10% confirmed its epoch against all
the others. Those who confirm must now also have a third of the others' stake (`a_node_with_most_of_an_old_sets_stake…`).

**A bug of that fix.** A validator that had left the set, and was still linked, also fetched each block whose receipt was overdue, from its proposer.
Only members of the block's epoch do so now. `tests/regressions/one-entry-takes-all-2694.toml` broke P4 without this.
