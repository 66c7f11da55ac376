# N-cap2: referrals could spend a capped proposer's overhead

**How it showed.** The fix of [T5](bug-T5-the-cap-ended-after-6-s.md) let one key make a node talk to all the others. Among 100, asking for four of a proposer's earlier roots made it send 396 questions in 4 s of
its next block's cap, and Whom made it send about 260 probes. Those took 8 and 5 kB a second, of the 21 that a small block has for all its control (scripted).

**Cause.** The overhead is shared fairly by whom it is sent to, and these went to honest peers.

**Fix.** While a node is capped, its questions have a quarter of their budget. It sends no probe for another's question, and leaves the quiet askers out of its answer, which can only make that proposer serve them.

**Tests.** `an_asker_cannot_spend_a_capped_proposers_overhead_…` and `a_question_cannot_spend_…`.

**Cost.** Meanwhile an asker may be served in portions that could have been referred.
