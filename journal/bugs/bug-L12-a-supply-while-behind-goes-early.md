# L12: a block that is supplied to a node that is behind goes with its old slot

**Who found it.** An outside tester. It reproduced on `1192605`.

**How it showed.** A node was cut off or restarted in slot 2. Back in slot 87, it was supplied the block of slot 2, gave 200, and deleted it 20 slots later.
With the default retention it took 57 slots.

**The cause.** `Swarm::supplying` had four ways to say that a block was kept already, or to save it under its proposer's header. Each took the node's own slot
for the chain's.

**The fix.** They are gone, with the flags that served them. Every supply is written and synced under a stand-in, so its lease is on the disk and counts [the
chain's own heights](bug-L13-a-replay-runs-down-leases.md). If the root has a record in a live slot the stand-in shares it, and needs no room. This also ends
the supply of L18 that wrote nothing.

**Tests.** In `swarm/tests/debts.rs`: `a_block_of_its_own_slot_that_a_node_is_supplied_while_behind_lasts_from_the_chains_slot`. The helper `supply` in
`leases.rs` checks every call for a save under a stand-in.

**What it cost.** A write and a sync for each supply, and one more for the header of a live block. Such a block is on the disk twice. A chain that supplies each
block, has set `retained_slots` and outruns its `slot_ms` keeps them for the retention's time.
