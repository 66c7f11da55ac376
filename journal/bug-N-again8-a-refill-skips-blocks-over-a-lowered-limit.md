# N-again8: a wiped node does not get back blocks over a lowered limit

**Who found it.** A tester. `1192605` has it too.

**How it showed.** After `max_block_bytes` was lowered, a rolling restart with empty directories lost every retained block over the new limit. Each node
was ready with none of them. A follower also says *missing* of such a block for good, though its upstreams return it.

**The cause.** `Swarm::weigh_oversized` takes such a header only for a root that a client waits for. So those of the survey are dropped, and leave no gap.

**It is open.** No mend has been tried. The survey could take a header that over a third of the stake has sent, as a get does.

**Test.** `known_issue_n_again8_…`, in `swarm/tests/refill.rs`. The follower's half has none.
