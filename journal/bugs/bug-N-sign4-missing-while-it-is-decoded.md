# N-sign4: a block was called missing while it waited for the codec

**Found by** reading the code that decides between *missing*, *expired* and "ask again".

**How it showed** (scripted). A node had k checked chunks in memory, and a get's timeout came before their rebuild had ended, as it can with a busy coding pool. The node holds such a block, and said *missing*.

**Cause.** A block counted as held only with a verdict in memory, or k chunks on the disk.

**Fix.** It also counts while it is being decoded. The get then waits its last 0.3 s for the verdict, and otherwise says to ask again.

**Test:** `a_block_that_waits_for_the_codec_is_not_missing`, in `swarm/tests/silence.rs`.

**Left as it is.** A block that is still on its way, or waits for its turn to be fetched, or that a node cannot reach, is *missing* at the timeout. That is promise 2: on time, or missing.
