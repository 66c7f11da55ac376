# N-trace2: a proposer wasted its last seeds

**How it showed.** After a change of draws, `known-issues/X5-a-block-that-never-leaves-among-four` broke P5c too. With a liar, one honest receiver and 4.5% loss, block 3 was 16 chunks short when its allowance was spent, and
came after 6.8 s. It was not lost. That was put down to [T1](bug-T1-the-allowance-is-spent-too-soon.md), and the scenario was made to expect it. But the unused overhead, about 20 pieces a second, would have been enough.

| cause | fix | the block then took |
|---|---|---|
| Overdue seeds went again to the entry that had them. They counted towards its k chunks, so it got no others | An entry is given a chunk that was taken back from it only if nothing else is left | 5.1 s |
| Chunks that one entry had lost went to the other, each with a proof as long as itself | Beyond the allowance, an entry first gets the chunks whose proofs it has | 3.2 s |

**Tests.** `a_chunk_that_was_taken_back_goes_to_an_entry_that_lacks_it`, and that scenario, which again expects only P2a.

**Cost.** None was seen. T1 stays open.
