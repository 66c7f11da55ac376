# N-brim1: a validator never got a block whose record had expired there

**Who found it.** A tester, in the fix of [N-alias1](bug-N-alias1-a-block-was-announced-only-once.md).

**How it showed.** A block's slot expired at a validator while a peer, which had been supplied the block or lagged, still had it in memory. The validator's gets ended in `catching_up` for as long as its client asked.

**The cause.** The peer had announced the block once, and the alias went with the expired record. That fix remembered the roots only of aliases whose headers had not been admitted.

**The fix.** The root of every alias that is taken is remembered, as far back as aliases are.

**Test.** `a_block_comes_under_an_alias_that_was_announced_before_its_record_expired`, in `swarm/tests/chains.rs`.

**Cost.** Up to 35 kB of memory for each link that announces blocks.
