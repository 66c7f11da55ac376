# N-call4: a follower never got its open seat back at an upstream that kept proposing

**Who found it.** A tester, beside [M22](bug-M22-followers-do-not-get-their-blocks.md).

**How it showed.** Four validators took turns in slots of 100 ms, and one had 16 followers that it did not name. One of those restarted, and did not link again until the blocks stopped.

**The cause.** Such an upstream is always capped. A stranger's handshake must leave two handshakes' worth of the overhead's bucket, and the control of the seated followers held that at one.
M22's fix had kept only their pieces above the mark.

**The fix.** While the cap affords a validator's handshake and not a stranger's, a node with open seats gives one stranger's handshake in 2 s, and two retries a second, the priority of a validator's (`transport/gate.rs`).
So it does not matter what holds the bucket down. The cap pays for them as before.

**Test.** `a_follower_that_is_not_named_gets_its_seat_at_a_node_that_always_proposes`.

**What it cost.** Strangers can take about 2 kB a second of a capped node's 21, if it has open seats. A flood can still use up those turns (N-edge5).
