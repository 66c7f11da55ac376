# N-desk5: an emptied node refilled by the lanes of a set that was not its block's

**Who found it.** A tester.

**How it showed.** The roster had 12 founders, of whom one was left. Four validators were emptied in turn, and given only the set in force. Each was ready, and the founder's certified blocks of the set before were lost.

**The cause.** Peers do not compare past sets, so such a node takes the genesis set for the block's. A founder's header fits that. The node then owed a third of the chunks if it was a founder, and otherwise none.
[N-run4's fix](bug-N-run4-blocks-of-a-set-that-was-not-given.md) covered only headers that did not fit.

**The fix.** An emptied node goes by a past set's lanes only if over two thirds of that set hold some of the block, itself included. Above 128 validators, most of its listers must be in that set. Otherwise it fetches all of it.

**Test.** `also_those_that_seem_to_be_of_an_earlier_set_with_other_lanes`, in `swarm/tests/inventory.rs`.

**What it cost.** If a third of the last set do not answer, an emptied node fetches that set's blocks whole. So does a joiner that starts late, unless its key is known to be new.
