# N-hist3: emptied nodes renewed each other's supplied blocks

**Who found it.** A random history, after the second fix of [L16](bug-L16-ready-before-custody-is-back.md), which caused it.

**How it showed.** One validator of four was emptied every 30 heights. Blocks that had been supplied once were on every disk after four retentions.

**The cause.** A stray got a whole lease, and was listed to the next node for all of it.

**The fix.** It is listed only for what its lister had left, in time and in heights. Nor does a node wait for it after that.

**Test.** `they_are_not_passed_on_for_ever_either`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing. What the lister had left is not on the disk, so a node that restarts lists the block for the rest of its own lease.
