# W3: a fresh block was called expired, on a few peers' word

**How it showed.** One peer with a false slot made a node call the current slot's block *expired*. Eight liars of 28, who held their answers back and gave
them together, made all 20 honest nodes unready. A liar that signed a fresh root for an old slot of its own did the first too. And with slots of 100 ms, a node that restarted hid a retained block.

**The cause.** "Most peers" meant three quarters of the last eight answers to Sync, however few those were, and liars could choose to be the last. A header that was old
when it came counted as having had the block. After a restart the slot was that of the newest block, which may have come 29 slots early.

**The fix.** A node keeps each peer's last word, and believes a slot once validators with over a third of the whole stake have reached it (`catalog/sync/witnesses.rs`).
There is no sample left to fill. To learn that quickly, each answer that changes sides causes two more questions, and a node most of whose contacts are ahead dials others. An
announcement proves only the least slot from which it could be relayed. An old header without a verdict makes nothing expired. The slot that is guessed at a start is at most the four
spare heights past the one that is certain, and only the certain one makes a block expired.

**Tests.** `swarm/tests/readiness.rs`: `one_peer_cannot…`, `nor_can_a_header…`, `a_third_that_answers_all_together…`, `a_node_that_falls_behind…`; and
`nodes/catching_up.rs`: `a_block_that_came_early…`.

**The cost.** Among 1,000 validators a node that falls behind dials a third of them before it knows, which the test allows 20 s. A chain with short slots that restarts its node must tell it the slot
sooner, since the guess is earlier.

**Not taken.** A larger sample of contacts. Liars can win contacts by seeming near, and once readiness decides who may sign, any chance of a false majority is a way to take a turn.

A second reader found that one sample was left, in the rule for signing among over 128 validators: see [N-sync2](bug-N-sync2-liars-and-slow-links-took-a-new-nodes-turns.md).
