# W88: a node that was away calls an expired block abandoned

**Who found it.** The test of the fixes to expiry.

**How it showed.** A node was killed between two blocks of a slot, and came back after the retention. It listed the slot without the second block.

**The cause.** The node still owed the first block, which kept the whole slot unexpired. Peers no longer listed the slot's other blocks.

**The fix.** A slot that began before this process is expired once it has aged for peers.

**Tests.** `a_slot_that_expired_while_a_node_was_away_is_expired_there_too`.

**What it cost.** Such a node says *expired* of the slot while it still serves its own blocks of it by root.
