# A proposer that seemed to upload 875 times its block

**Decision.** A summary gives a block's own bytes, with its share of the proposer's upkeep, or no figure. The check of the cap is unchanged.

In `proposers/tiny-blocks`, ten validators publish 2 kB every 50 ms. The summary said "at most 874.99x the block", while the cap held. There were three causes.

1. The lab read a proposer's count for a block from its status, which lists only the last few slots when slots have several proposers. The simulator then missed the last 45 blocks of 400, and the testnet any block that was 6 s old. The cap was not judged for those. Both now ask for the block's slot.
2. Without that count, the summary took all that the link had carried in 6 s, which included every other block. It now gives no figure.
3. Each block was charged all the upkeep of its 6 s, although up to 120 of the proposer's blocks share that. The summary now divides it among them. The check of the cap still charges all of it to each.
