# N-back7: a peer that came back late had an emptied node save all its supplied blocks again

**Who found it.** A tester.

**How it showed.** Two validators were down while a third was emptied. As each came back, that node was unready for a moment and saved its 20 supplied blocks once more: 9.2 MB became 27.5.

**The cause.** Each stray kept the longest time that any peer had listed for it. That did not run down, while the node's own lease did, so a later list always seemed to owe it for longer.
And a peer that was down does owe it for longer, since its lease stood still.

**The fix.** That time is forgotten once the block has been decided on. A later list is judged by what it says itself, and an earlier one is not looked at twice.
If that is longer, the stand-in that the node has taken is kept and listed for longer. Its lease on the disk began after the start, and so covers whatever the node owed before.

**Test.** `a_peer_that_links_late_has_nothing_saved_again`, in `swarm/tests/pace.rs`.

**What it cost.** Nothing.
