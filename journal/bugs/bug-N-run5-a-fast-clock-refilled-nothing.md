# N-run5: an emptied node with a fast clock was ready with nothing

**Who found it.** A tester.

**How it showed.** Its clock was two hours ahead. With two validators, a rolling restart lost every block.

**The cause.** It asked only about the slots that its own clock retained.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), by their own clocks, and the node keeps those blocks for a lease.

**Test.** `a_node_whose_clock_is_a_retention_ahead_gets_its_custody_back`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
