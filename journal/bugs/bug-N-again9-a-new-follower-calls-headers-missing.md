# N-again9: a new follower calls retained headers missing

**Who found it.** A tester. `1192605` has it too. It is W25 at a follower.

**How it showed.** A new follower was ready, and for 2 s answered `/header` with 404 for 55 of 90 retained blocks. A wiped validator gives 503 meanwhile.

**The cause.** `Swarm::knows_headers` is true for any follower that has caught up, before its upstreams have listed their headers.

**The fix.** An upstream that knows its own headers says when it has listed all (AllListed). Until every retained height has been listed, the follower gives 503.
It begins again when its slot leaps, or it is out of step or out of touch. An upstream of an earlier release has listed all after 2 s of silence.

**Tests.** `a_new_follower_knows_no_headers_until_they_are_listed` and the one after it, in `follower/tests.rs`.

**What it cost.** One optional message.
