# T5: the cap ended after 6 s, and was wider under 2 MB

**How it showed.** Honest validators that came back took a proposer to 2.95 times its block, and one key that kept asking to 71 times. Blocks of 1 to 2 MB had 256 kB that they did not need.

**Fix.** All but the first and last are in `egress/draws.rs`.

- A fetch asks the proposer last for the block's whole life, and not only while its slot is live.
- The allowance lasts as long as the root, and counts as spent after a restart. Once it is spent, the proposer asks its peers whom they would serve (Whom and Reached).
  It refuses a validator that holders with over a third of the stake reach. They have 3 s to make their links to a new asker.
- Any other validator has 1.4 times the block in every 10 s, and so has a follower's seat (at first in every 30 s: see [N-trace3](bug-N-trace3-askers-were-referred-to-slow-holders.md)).
- The extra is 256 kB for an empty block, and fades to nothing at 1 MB.

The key that drew 71 times the block now leaves its proposer at 2.27 after 60 s. With a key that dials only the proposer, all that it sent in 25 s was 2.35 times the block (both real).

**Tests.** `the_proposer_is_asked_only_if_nobody_else_will_do`, `askers_that_holders_reach_draw_nothing_beyond_the_cap`, `a_restarted_proposer_refers_or_paces_its_askers`, `a_follower_draws_a_block_only_in_portions`,
`a_validator_that_reaches_only_the_proposer_has_the_block_after_each_loss_of_its_disk`, and `the_allowance_never_falls_as_the_block_grows_and_has_no_extra_from_a_megabyte_on`.

**Cost.** Two optional messages, which an earlier build skips; it then counts as reaching nobody. A validator that reaches only the proposer waits 3 s for its first piece beyond the allowance.
With 4 MB on 100 Mbps and its disk emptied three times running, it had the block after 5 to 8 s, and after 1.3 to 2.4 from a proposer of `702784d`. A follower's second copy took 21 s, against 0.9 (all real, and much the same among peers of `702784d`).
A block of 1 MB has 10% less allowance. In `faults/withhold`, the worst block of a run took 1.20 s on average against 1.21 (12 seeds, simulated).

**What failed.** The first fix refused for good a key that had had 1.4 times the block, while others had signed for it. That stranded an honest validator that lost its copy and reached only the proposer,
and gave every key the block once all the same. A receipt says who holds a block, and not whom it can serve. A key that shuns every holder now draws more than it did then.

## What cannot be mended

**An asker that shuns the holders.** Take an honest validator that reaches only the proposer, and loses its disk every 12 s. Promise 2 needs the proposer to send it k chunks each time, since no byte can come any other way.
A liar can send the proposer the same packets and send the others none, so no node can tell the two apart. Any protocol that keeps promise 2 therefore lets such a key draw 1.09 times the block in every 12 s, and more under loss.
We allow 1.4 in 10, for a fifth lost and 2 s of asking. The same holds for a follower with one upstream.

Above 128 validators every asker is treated so. The proposer is not linked to a third of the stake, and its contacts may all be liars if the honest ones have gone, so their word would strand a block.
Asking more widely would gain nothing against a key that shuns them. `known_issue_t5_an_asker_that_shuns_…` shows it.

**A block that has not spread** is seeded on after the 6 s, or it would be lost. Where no entry passed anything on, that took 3.6 times the block (scripted). `known_issue_t5_a_block_that_has_not_spread_…` shows it.

**Unused items.** They leave before the chain decides on its block, which may then be empty. Only sending nothing ahead keeps a bound on the block alone. `known_issue_t5_items_that_…` shows it.

**Small blocks** (`known_issue_t5_a_small_block_…`). An empty block has a cap of nothing, and its header must travel. Links, handshakes and slack take 182 kB and 3.6% of the block in a window, which leaves 2.364 B − 182 kB of 2.4 B for pieces.
Seeds through entries of which a third lie take about 1.7 B, which fits from 0.27 MB. Among four validators a laggard and a liar can need every piece sent, 2.18 B, which fits from 1 MB. Both narrower extras were tried (simulated):

| the extra ends at | a third withhold, 0.3 MB among 9 | a laggard and a liar of four, 0.5 MB |
|---|---|---|
| 1 MB | 1.17 s at worst | 3 of 12 seeds late |
| 0.7 MB | | 7 of 12 |
| 0.5 MB | 0.95 s | 7 of 12 |
| 0.3 MB | 6.9 s, and late in 6 of 6 seeds | |

With 30% lost at each publish, blocks of 1 MB spent nearly all of the cap, 2.37 times the block, and took at most 1.27 s (simulated, 1 to 4 seeds).
