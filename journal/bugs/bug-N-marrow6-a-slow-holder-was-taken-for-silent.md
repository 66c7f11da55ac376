# N-marrow6: a holder whose answer was held up was taken for silent

**Who found it.** A tester, in 2 runs of 15, once among 9,000 answers in each.

**How it showed.** In the backlog of [N-marrow5](bug-N-marrow5-gets-starved-their-own-fetches.md), with 10% loss, a get said *expired* of a certified block that was a minute old, and that all three peers held.

**The cause** (by reading; the tests show both halves). A peer that had shown the header had 1.5 s from then to say what it held. But the question could wait for longer than that on a full link, and so could the answer.

**The fix.** Its time begins once it has acknowledged the question. While it has not answered, only confirmations that were asked for after that count. Messages keep their order, so its own comes behind its answer.

**Tests.** `that_peers_time_to_answer_begins_when_it_has_had_the_question` and the one after it, in `swarm/tests/debts.rs`.

**What it cost.** Where a peer shows a header and then says nothing, *expired* comes up to 0.5 s and two round trips later.
