# L19: a wiped node never got back blocks of slots with two roots

**Who found it.** A tester.

**How it showed.** A liar showed a second header for each of its 100 old slots. A validator that then lost its disk was ready with no chunk of 49 to 79 of those certified blocks. When three lost theirs in turn, about 60 were on no disk.

**The cause.** Sync brought one header of each slot, and never asked about that slot again. The node was ready without knowing what it lacked.

**The fix.** Sync brings both headers ([W28](bug-W28-a-second-header-never-came.md)). A node that refills asks until the answers bring nothing new, and waits for every root that anybody can give ([L16](bug-L16-ready-before-custody-is-back.md)). The liar's empty headers cost it a few seconds.

**Tests.** `a_wiped_node_gets_back_a_block_whose_slot_has_a_second_header`, in `swarm/tests/refill.rs`, and that of W28.

**What it cost.** Nothing beyond those two.
