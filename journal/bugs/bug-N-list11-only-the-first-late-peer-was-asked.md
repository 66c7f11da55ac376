# N-list11: only the first peer that linked late was asked

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** Two validators were down while a third was emptied, and came back 45 s apart. The second was never asked for its list, and the blocks that only it had were lost with its disk.

**The cause.** The first one's list had set a last call, which stayed.

**The fix.** The last call ends whenever the lists have, and the strays of a new lister have their own time.

**Test.** `every_peer_that_links_late_is_asked`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
