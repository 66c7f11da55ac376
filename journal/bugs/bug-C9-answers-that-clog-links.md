# C9: answers to Sync, and old evidence, clogged links

**How it showed.** After 900 rounds in a height, blocks took up to 9.4 s among honest nodes, and after 3,700 every Sync closed its link. Liars that handed the next proposer two roots for each of
their old slots made its block take 8 s.

**The cause.** A height whose last round had no block was answered with all its headers, every time. Each equivocation was queued for every link at once. Announcements wait behind both.

**The fix.** An answer has the last header of 112 heights and 21 others, from a random place (`catalog/sync/answers.rs`). The asker's own 256 come once on a link, and it refuses a slot that is older than 256 live ones that it has
signed, so nothing that is left out can be signed twice. Evidence goes to everybody at once only if it is live, once in 3 s, and never from a capped proposer. The rest is passed to eight peers, one message at
each housekeeping (`catalog/evidence.rs`). The rerun still closed one link: the proposer asked a peer that had just come for the receipts of all its rounds. It now asks for 16 blocks at a housekeeping, the newest.

**Tests.** `an_answer_to_sync_leaves_a_link_clear…`, `evidence_of_a_live_equivocation…`, `a_slot_with_more_signed_after_it…`, `a_peer_that_comes_after_hundreds…` and `an_answer_is_short…`.

**The cost.** Headers of earlier rounds, and of over 112 heights, take several questions. Old evidence spreads in seconds instead of at once, and beyond 256 waiting pairs some is not passed on (`dropped.evidence`).

**A second fix.** Eight peers each could miss a node for good. A pair now goes on to the remaining links, at the same pace, when no other is short of its eight. It is the first to make way in a full queue, and ends with its slot's retention.
So the drip lasts longer: 50 s for a pair with 200 links. Tests: `every_link_hears_of_an_equivocation_that_follows_…` and `evidence_that_eight_have_had_…`.

**What is left.** Not every link hears of every equivocation at once, as each did before. Test: `known_issue_c9_…`.
That cannot be had together with the deadline. Two headers are two signatures, a key and two roots at the least: 224 bytes, or 45 kB for 200 links, which is 36 ms of 10 Mbps. Liars have 33 of 100 retained slots, and can hand over a pair for
each at one instant. That is 1.2 s of that link, beside a block that needs 1.6 of its 2 s. Rounds give them many more slots, and live ones too.
