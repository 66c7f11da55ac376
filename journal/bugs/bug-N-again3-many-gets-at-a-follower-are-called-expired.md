# N-again3: a follower that is asked for many blocks at once calls most of them expired

**Who found it.** A tester. `1192605` has it too.

**How it showed.** On a told chain that outran its `slot_duration`, a follower was asked for 300 blocks at once, each with its slot. It called 191 expired.
None was a minute old, and its upstream had them all.

**The cause.** It took 1.5 s from the client's request for evidence. Its questions are paced, so most had not been sent by then.

**The fix.** That of [N-keep4](bug-N-keep4-a-follower-calls-a-fresh-block-expired.md): no wait is evidence. A follower needs the promised time to be over, or an upstream's word.

**Tests.** `no_wait_makes_the_blocks_of_a_fast_chain_expired`, in `follower/tests.rs`.

**What it cost.** Nothing more.
