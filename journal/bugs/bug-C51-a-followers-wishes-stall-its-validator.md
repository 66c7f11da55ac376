# C51: a follower's wishes stall its validator

**Who found it.** The test of lying peers.

**How it showed.** A follower kept asking for the certificates of 520 expired blocks. Its validator's live blocks then took 12 s.

**The cause.** Each search repeated its questions on every link each 750 ms, with no bound on the total.

**The fix.** Searches take turns, which fill at most half of a peer's limit on messages. The node's clients and each follower have equal turns. Followers no longer draw on the validators' budget.

**Tests.** `wishes_that_never_end_leave_a_link_…`.

**What it cost.** See [M30](bug-M30-a-follower-gets-only-forty-certificates-a-second.md).
