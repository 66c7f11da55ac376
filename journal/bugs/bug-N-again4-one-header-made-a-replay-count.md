# N-again4: one header made a replay of all validators count

**Who found it.** A tester, in the mend of [N-keep3](bug-N-keep3-a-false-slot-stops-the-leases.md).

**How it showed.** All four validators replayed from slot 2 to 400, and a proposer signed a replayed slot that it had left empty. A supply that had been
confirmed before the replay was deleted during it, and called expired.

**The cause.** Any new live header was taken to show that later blocks on the disk were of false slots.

**The fix.** A later block with its proposer's header is believed, whatever is published. A later stand-in, which rests on the node's own slot alone, is
believed until as many slots as are retained have had new blocks.

**Test.** `blocks_that_are_signed_in_a_replay_of_all_do_not_make_it_count`, in `swarm/tests/debts.rs`.

**What it cost.** Disk. A supply in a false slot keeps one more retention of blocks after each start. A block that was signed in a false slot stops the leases
again, which is the open part of N-keep3.
