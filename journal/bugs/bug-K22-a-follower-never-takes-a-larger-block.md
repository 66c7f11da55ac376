# K22: after a lowered size limit, a new follower never takes a larger block

**Found by** the test of the operator's procedures.

**How it showed.** `max_block_bytes` was lowered below a certified block's size. A new follower was ready without that block, and named it as unobtainable, though all its upstreams held it. Its list, header and certificate got `catching_up`. A get gave the bytes. A validator with 70% of the stake did the same after a drain and a wipe. At `2e02cc78` the follower denies the block.

**Cause.** `Keeper::judge` takes an oversized header only with `Support::IncludesHonest`, and never with `ReliedOn`.

**Fix.** A follower takes such a block if all its upstreams vouch for it. A rich validator still needs over a third of the stake, as is promised, and names the block as unobtainable.

**Tests.** Its script, and `a_follower_takes_a_block_over_its_limit_that_all_its_upstreams_list`.

**Cost.** Upstreams that all lie can fill a follower's room for blocks on trust with larger ones.
