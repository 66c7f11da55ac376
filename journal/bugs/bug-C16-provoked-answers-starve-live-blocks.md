# C16: answers that a peer provokes go ahead of a live block

**How it showed.** 64 strangers in followers' seats each asked 190 times a second for an old block's header, and the validator's own block had not left after 15 s. 48 validators that
asked for a receipt made it take 4.8 s.

**The cause.** A block gave *credit* for any message that named it, and credit lets control go before pieces, past the overhead's bucket and past `max_up_mbps`. A peer could also get credit by dialling
again, by changing its alias for a block or by sending junk, and could save up what pieces had earned it.

**The fix.** It does not go by the kind of message. The router tells `egress` whose message, useless piece or new connection it is handling. Credit for that same peer then comes out of its `Shares`: 300 bytes a second of its own, and 2% of the
uplink for all together. What that does not cover is overhead, as before for other answers. Credit from pieces is saved up to 8 kB. A follower that connects hears of 64 live blocks at most.

**Tests.** In `swarm/tests/bounds.rs`: `a_block_pays_little_for_what_followers_provoke` and `a_block_pays_little_for_receipts_that_are_asked_for_again_and_again`.
With real nodes, the block now takes 0.7 s under either attack, as it does with none.

**Cost.** A follower that catches up on many blocks has most of its answers from the overhead, which is 2% of the uplink while a block flows. No format or message changes.

**A second reader** ran both attacks again, and read for credit that a timer or a second key could provoke. The fix held.
