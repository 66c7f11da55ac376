# N-run13: a node was ready while its disk refused every supply

**Who found it.** A tester.

**How it showed.** On a full or read-only disk, ten supplies in 5 s got 507, and `/readyz` said yes until a peer's block came.

**The cause.** Only the protocol's own saves counted.

**The fix.** Supplies count too, whether they fail or succeed.

**Test.** `a_node_whose_disk_refuses_every_supply_is_not_ready`, in `swarm/tests/refill.rs`.

**What it cost.** Nothing.
