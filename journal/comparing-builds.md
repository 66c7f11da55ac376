# Comparing builds on paired seeds

**Decision.** A change to the protocol is judged with `scripts/paired.py`: the same seeds for each variant, the mean
difference with a 95% interval, and beside it the worst block and the blocks that were lost.

## The problem

We had compared builds on one to three seeds. But any change to the protocol changes every later random draw, so two
runs of one seed share only their network and their proposers. It takes 5 to 30 paired seeds to see 30 ms in an honest
scenario, and hundreds under attack. The attack columns of [the ablations](ablations.md) were therefore noise.

A run's p99 also hides what matters most. One block in a hundred is 1% of all pairs, so it sets the p99 of a real
chain, and a block that under 1% of the validators never get does not show in a p99 at all.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| Where does it live? | a script around any `swell` program | a subcommand | It must run old builds too. It reads each run's `pairs.csv`, which they all write. |
| How does "never" enter a mean? | as 6 s, like any longer time | leaving the seed out | Otherwise a build that loses its hardest blocks would look faster. |
| What shows the tail, then? | the worst block with no cap, and counts of late and lost blocks, with their seeds | a higher percentile | A seed can be run again and traced. |
| Which interval? | Student's, on the differences | a bootstrap | It is simple to check against a table. |

## What it does not do

Under attack the differences are far from normal: most seeds differ little, and a few by seconds. The interval is then
only a rough guide, and the counts of late and lost blocks say more. Nothing corrects for looking at many rows: one interval
in twenty leaves out zero by chance.
