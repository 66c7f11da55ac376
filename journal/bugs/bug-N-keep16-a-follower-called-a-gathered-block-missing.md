# N-keep16: a follower called a block missing that it was rebuilding

**Who found it.** A tester, reading the code beside [N-port2](bug-N-port2-a-follower-called-a-coming-block-expired.md).

**How it showed.** Scripted. A get that ended while the codec had all k chunks said *missing*. A validator waits for the verdict then, or says "ask again".

**The cause.** Only a validator's transfers were looked at for a block that is being decoded.

**The fix.** The follower's engine also says which blocks are with the codec.

**Test.** `a_block_that_is_being_rebuilt_is_not_missing`, in `follower/tests.rs`.

**What it cost.** Nothing.
