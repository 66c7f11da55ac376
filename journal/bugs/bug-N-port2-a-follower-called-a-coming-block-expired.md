# N-port2: a follower called a block expired that it was downloading

**Who found it.** A tester.

**How it showed.** A get with the slot, of an old block that took longer than its timeout, said *expired* five times while the block came.

**The cause.** What is coming was looked for in a validator's transfers and claims. A follower has neither: its own engine gathers the chunks.

**The fix.** That engine says which roots are coming: those that were announced within a second, those that gain, and those that were shown and wait while another old block gains.
One of which the upstreams have too little stops gaining, and is then expired.

**Test.** `it_calls_no_block_expired_that_is_coming_or_waits_behind_one`, in `follower/tests.rs`.

**What it cost.** A block of which an upstream has only a part is `catching_up` for 2 s after its last chunk, or 15 s beside live blocks.
