# N-api4: `swell get` takes any server's bytes for the block

**Who found it.** A tester.

**How it showed.** Another program had the API's port. `swell get` wrote its page as the block, and exited with 0.

**The cause.** The commands took any success for the node's.

**The fix.** `get` encodes the bytes again, or checks the evidence, and compares the root. Each call demands the very status that the node gives.

**Tests.** `no_command_takes_another_programs_answer_for_the_nodes`.

**What it cost.** `swell get` encodes the block once.
