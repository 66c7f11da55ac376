# T5: the cap ended after 6 s, and was wider under 2 MB

**How it showed.** Honest validators that came back took a proposer to 2.95 times its block, and one key that kept asking to 71 times. Blocks of 1 to 2 MB had 256 kB that they did not need.

**Fix.**

- A fetch asks the proposer last for the block's whole life, and not only while its slot is live.
- `egress/draws.rs` counts what each validator is sent of each of this node's roots. One is refused once the root has had its allowance, it has itself had 1.4 times the block, and signers that must include an honest one are linked.
- The extra is 256 kB for an empty block, and fades to nothing at 1 MB. Overhead takes 182 kB and 3.6% of the block, so sending each piece once (2.18 times the block) fits 2.4 times only from there on. The checker has the new bound.

**Tests.** `the_proposer_is_asked_only_if_nobody_else_will_do`, `an_asker_cannot_draw_a_block_without_end_unless_its_proposer_may_be_the_last_holder`, and
`the_allowance_never_falls_as_the_block_grows_and_has_no_extra_from_a_megabyte_on`.

**Cost.** A block of 1 MB has 10% less allowance. In `faults/withhold`, which has such blocks and a third lying, the worst block of a run took 1.20 s on average against 1.21 (12 seeds, simulated).
A validator that has been sent the whole block by its proposer, has lost it, and can reach none of the signers that the proposer can, now waits.

**What is left, and why.** The bound and promise 2 conflict. Take a validator that has not had the block, and says that it can reach only the proposer. If that is true, promise 2 needs
the proposer to send it k chunks, and any number of validators can be so placed one after another. The proposer sees the same whether it is true or not. So each key gets the block once, and
that is all: the key that drew 71 times the block now takes its proposer to 3.6, from 12 s on. The count is not on disk, and followers are not in it. `known_issue_t5_each_asker_draws_a_block_once_beyond_the_cap` shows it.

**A second reader** found that the bound could strand a block. Above 128 validators it went by half of the contacts' stake, and where honest validators have gone, liars are all the contacts that are left.
With 129 of 400 signing and serving nothing, the last holder refused for good an asker that had lost its first copy. Such a refusal now lapses whenever the block's age doubles, so a key there draws 1.4 times
the block once more at 12.4 s, 24.8 s and so on: seven times in 600 s, by arithmetic. Test: `signers_that_may_all_be_liars_do_not_strand_a_block_at_its_proposer`. More expected failures show the restarted proposer, followers, and the validator that is cut off from the signers.

The smaller extra held. With 30% offline and 5% loss, blocks of 0.3, 0.6, 1 and 1.4 MB took at most 1.42 s among 100 and 250 validators. With the 30% lost at each publish, blocks of 1 MB spent
nearly all of the cap, 2.37 times the block, and took at most 1.27 s (simulated, 1 to 4 seeds each).
