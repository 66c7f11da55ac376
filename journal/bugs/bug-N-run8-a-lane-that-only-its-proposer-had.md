# N-run8: a lane that only its proposer had was never refilled

**Who found it.** A tester.

**How it showed.** Among eight validators, an emptied node's only linked lane-mate had proposed some blocks. The node was not ready after 115 s, though five peers held them whole.

**The cause.** Only the proposer claimed the lane's parity, so every fetch was for that. The proposer refuses an asker that other holders reach. And the gap kept its hope, since many links claimed something.
A lane-mate that lies would have done the same.

**The fix.** If others have the block, the proposer's claim to a lane does not count, and the lane is rebuilt. After two failures, every second fetch is for the whole block, whoever claims the lane.
After five, a gap keeps its hope only if over a third of the links claim all of the block.

**Tests.** `a_lane_that_only_the_proposer_claims_is_rebuilt_from_the_others_block` and `so_is_one_that_its_only_claimer_withholds`, in `swarm/tests/refill.rs`.

**What it cost.** Such a node fetches the block, and not only its lane.
