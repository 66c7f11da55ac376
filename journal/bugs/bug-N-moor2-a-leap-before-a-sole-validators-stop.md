# N-moor2: after a leap, a chain's only validator stopped before it had saved its block

**Who found it.** A tester, in the attack on the fix of [N-yard1](bug-N-yard1-a-sole-validator-stopped-at-once.md), which had left it.

**How it showed.** With syncs of 1.5 s, the only validator published, was told a slot over a retention ahead, and got SIGTERM. The block was missing after the restart.

**The cause.** The stop waited for the blocks that the node had lately published, and those of expired slots are forgotten.

**The fix.** A set's only validator waits for every save that is under way.

**Test.** `also_if_its_slot_has_leapt_by_a_retention_meanwhile`, in `swarm/tests/publishing.rs`.

**What it cost.** Nothing.
