# N-again5: when a short cut heals, a validator calls a fresh block expired

**Who found it.** A tester. `1192605` has it too.

**How it showed.** Two validators of seven were cut off while a client polled one of them for a certified block. For up to 4 s after the heal it said `expired`,
though five linked peers held the block. So did a node whose own packets were lost for a moment, while it still heard its peers.

**The cause.** A request had one time of asking: when all the links that were live had been asked, even if that was one. Every link that was heard afterwards
counted as having had its say, whether or not it had been asked, or had got the question.

**The fix.** A request keeps the time of asking for each link, and forgets it when the link falls silent or connects anew. A question counts only once it has
been delivered. No message has changed, nor when it is sent.

**Tests.** `peers_that_come_back_from_a_cut_count_only_once_they_have_been_asked` and `a_peer_that_never_got_the_question_does_not_count`, in `swarm/tests/debts.rs`.

**What it cost.** After a cut, `expired` waits for the next round of questions: up to 4 s for each eight links. A request has an entry for each link that it has asked.
**What is left.** An answer is still inferred from silence, so one that is lost or late while the peer's other packets arrive is taken for none.
