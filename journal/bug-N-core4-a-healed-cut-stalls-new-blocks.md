# N-core4: a healed cut stalls new blocks (open)

**Found by** a tester, with four unchanged nodes and slots of 50 ms. One was cut off for 110 s, and went on publishing.

**How it showed.** For 30 s or more after the cut, new blocks and their certificates took up to 15 s, and honest nodes closed their links.

**Cause.** A node that proposes so often is always capped, and its control has 21 kB a second. A count of its messages showed 30 to 40 kB a second being queued: headers and
requests for old receipts, Watch and Announce for old blocks, and NeedProof, which was repeated every 50 ms while the first still waited. Live blocks wait in the same queues,
fall late, and add their own lookups.

**Fix, of a part.** NeedProof is not repeated while it is queued.

**What failed.** Holding back custody's questions, old receipts' requests and answers to an old block's Watch, while a link's first unsent message was over 100 ms old, and making their bursts smaller.
Without loss the network then recovered in 10 s. With 5% loss one run had none of the capped node's new blocks certified for 50 s, which is worse. Those that fall late count as old, and are held back too.
Next to try: let a live block's messages pass those that have yet to leave.

**Test.** `a_proof_is_asked_for_once_while_that_question_has_yet_to_arrive`, and `known_issue_n_core4_old_blocks_leave_a_capped_nodes_links_to_live_ones`, in `swarm/tests/congestion.rs`.

**Cost.** None.
