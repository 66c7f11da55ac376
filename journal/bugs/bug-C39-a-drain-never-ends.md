# C39: a drain never ends, though it is safe

**Who found it.** The tests of custody and of the operator's procedures.

**How it showed.** It waited for ever at a node whose chain had stopped, at a leaver that owed nothing, and on a full disk after an outage.

**The cause.** Debts expired by a slot that stood still. The drain also waited for all that readiness waits for.

**The fix.** Debts expire by the peers' slots. The drain waits only for a quorum's lists, and what they show becomes a debt. A node that no validator admits skips that.

**Tests.** `a_drain_ends_though_the_nodes_own_chain_has_stopped`, `a_leaver_that_owes_nothing_is_safe_to_wipe`, `a_node_with_a_full_disk_drains_after_an_outage`.

**What it cost.** Nothing.
