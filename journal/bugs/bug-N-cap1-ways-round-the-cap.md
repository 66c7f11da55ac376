# N-cap1: four ways round the proposer's cap

These were found by attacking the fixes of [T4](bug-T4-the-cap-is-passed.md) and [T5](bug-T5-the-cap-ended-after-6-s.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| Among 140 honest validators, of which 30% came back after 20 s, a proposer sent 2.5 to 2.7 times its block in 3 of 20 seeds (simulated) | A node whose first answer was the proposer's asked it for a whole window. Above 128 validators no asker is referred | There, a fetch of a past block leaves its proposer unasked for 1 s. The same seeds now give 2.27 at most | `in_a_large_roster_others_have_time_…` |
| After the 6 s, a key could draw the block's items and recipe again and again while the slot was live | Draws were counted by the block's root, and a blob has its own | A blob is not served once its block's cap has ended. Nobody needs one | `blobs_cannot_be_drawn_…` |
| A restarted proposer whose client published the block again gave askers a new allowance | Only a live transfer showed that the block was not new | A header that is known keeps its account | `a_block_that_is_published_again_after_a_restart_…` |
| A last batch of split chunks at 500 Mbps took a block of 2 MB to 4.84 MB, against 4.8 (scripted) | The transport says what it has added only after the batch | A batch ends while an eighth of it is left of the allowance | `a_last_batch_that_is_split_…` |

**Cost.** In a large roster, a past block that only its proposer offers comes 1 s later. The last pieces of an allowance can wait a millisecond or two.
