# N-port10: a validator that started on a busy chain kept its guess, and starved its followers

**Who found it.** A tester.

**How it showed.** With 150 kB every 100 ms from its start, a validator believed in 100 Mbps for good. Its twelve followers needed 150, and never got 57% of the blocks.

**The cause** was that of [N-port5](bug-N-port5-a-brief-loss-starves-followers.md): it was always capped, so it sent no train, and its backlog kept below the estimate.

**The fix.** While such a node is in startup and has a backlog that meets no queue, the backlog goes by 1.4 times the estimate. That rises only by what validators' acknowledgements show to have passed, and a queue ends it.
It then found 429 Mbps, and no follower lacked a block (real).

**Test.** `so_it_finds_a_link_that_is_faster_than_its_guess`, in `capacity/tests.rs`.

**What it cost.** See N-port5. An estimate that trains have borne out is still not doubted, so such a node does not find that its link has become faster.
