# N-sign8: two upstreams that had sought a block for a follower did not get it for their own clients

**Found by** a random history: 3920028, `--with lost_disks,republish,late_sets,sets,rewinds --also releases,nat,backups,clocks`. It showed again in one of about 30 replays.

**How it showed.** Two validators were carrying a supplied block for a follower when their own clients asked for it. For 26 s, until they gave up, both were told *missing*. The links were idle, and the holder had the block.

**The cause.** A carrier that needs the block itself ends the loan, and forgets the holder's alias with that record. The holder announced its alias once for as long as the block stayed in its memory,
and the two askers kept it there. So every piece came under an unknown alias.

Earlier trials missed it, because a stand-in of the current slot is judged again and again, and then refused, which has it announced anew. That does not happen once the slot has moved on,
or if the holder is that slot's proposer, as it was both times. With that, the steps showed it on real nodes at the first try.

**The fix.** A node that takes an alias by its root remembers that root, and gives the alias to the next fetch of it, as for N-alias1.

**Test.** `so_it_does_while_the_block_stays_in_its_holders_memory`, in `swarm/tests/errands.rs`.

**What it cost.** Nothing more is sent. The holder counts what it sent for the loan against the asker's quota, so the fetch can wait up to 4 s.
