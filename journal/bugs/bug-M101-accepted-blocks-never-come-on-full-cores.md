# M101: accepted blocks never come on full cores

**Found by** the run of `full-links` among 1,000 real validators.

**How it showed.** Publishing went on while the set fell ever further behind. Among 40 simulated validators with a third of the cores that they need, 14% of the accepted pairs never came.

**Cause.** A node's backlog was its missing bytes over its link's rate, and it claimed 40 Mbps at least. Behind fast links the backlog stayed under the 2 s from which blocks are refused.

**Fix.** On full cores the backlog goes by the rate at which blocks really gain, and a backlogged node claims what it carries.

**Test.** `every_accepted_block_comes_though_the_load_is_three_times_what_the_cores_carry`.

**Cost.** A shortage of over about 2 s at a third of the stake now has publishes refused with `backlogged`, until 1 to 2 s after it.
