# N-run4: an emptied node did not get back the blocks of a set that it was not given

**Who found it.** A tester.

**How it showed.** A chain gave its emptied node only the set in force. A rolling restart lost the 20 blocks of the set before.

**The cause.** The node went by an earlier set in those slots, and dropped their headers as out of turn.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), and a block whose header over a third list is fetched whole, whoever seems to have its slot.

**Test.** `blocks_of_a_set_that_the_node_was_not_given_come_back`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
