# N-again8: a wiped node does not get back blocks over a lowered limit

**Who found it.** A tester. `1192605` has it too.

**How it showed.** After `max_block_bytes` was lowered, a rolling restart with empty directories lost every retained block over the new limit. Each node
was ready with none of them. A follower also says *missing* of such a block for good, though its upstreams return it.

**The cause.** `Swarm::weigh_oversized` takes such a header only for a root that a client waits for. So those of the survey are dropped, and leave no gap.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), and a header over the limit is taken if over a third list it. Fewer will not do, or a proposer could have a chain vote for such a block.

**Tests.** `blocks_over_a_lowered_limit_come_back` and `but_not_on_one_peers_word`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
