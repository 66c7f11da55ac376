# N-tail2: a follower's own clients pushed out the block whose turn had come

**Who found it.** A tester, in the mend of N-call3.

**How it showed.** Followers of a busy proposer lost a few blocks for good if their clients asked for each block, and none if they did not.

**The cause.** A block that a client waited for went out of turn, though its cap had seconds to run. Those requests took all 16 places, and the oldest made way.

**The fix.** It keeps its turn until it has waited for as long as a cap lasts.

**Tests.** `a_client_does_not_push_out_the_proposers_block_whose_cap_ends_next`, in `follower/tests.rs`.

**What it cost.** Nothing.
