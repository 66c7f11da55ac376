# What strict histories still find

176 fresh `--strict` histories ran on three builds of the ledger, three to eight at a time on two cores. 163 were clean.
Of all, 56 had rolls, 55 backups, 66 replays, 51 NAT, 65 twins and 32 copied folders.

| histories | what the checker saw | cause | outcome |
|--:|---|---|---|
| 4 | a pin ended some heights early | Two thirds of the stake lagged behind the true height. The histories' chain goes on without a quorum, which a real one cannot | an assumption of custody |
| 1 | the same | A paused node with two thirds of a stale set was a quorum by itself, and dated its pins before anybody had answered | mended: it waits up to 5 s for the others |
| 1 | ready without its pins | A former sole validator was restored, and had yet to be given the later sets | It cannot know before it has them. It also stayed ready afterwards, which is mended |
| 1 | a second signature | A former sole validator again: restored, alone in its last known set, and asked to sign at once | an assumption of signing; `last_slot` prevents it |
| 1 | *expired* of repeated bytes | A cut-off proposer had just published them again, with no certificate | documented |
| 2 | old blocks were not deleted | The node was outside the set, and heard no quorum | N-keep9 |
| 1 | a calm node was not ready | The history gave over 16 future sets before any slot, and did not repeat the refused reload | a stated limit |
| 1 | the same | It waited over 45 s for five blocks, where others gave up after 14 s | not traced |
| 1 | a follower did not get a supplied block in 26 s from its only reachable upstream | unknown; a script with the same cuts got it in 0.3 s | not traced |

## Waiting for a minority that is ahead

In two of the first four, some validators were at the true height, and the quorum caught up within seconds. We tried holding a poll back for 5 s
while any linked validator says that it is further on ([the patch](../bench/experiments/pin-slots/wait-for-a-minority.patch)).
Five of the seven model checks then failed: one boasting liar kept pins past the time by which the disk must be empty. So no peer's word lengthens a pin, as before.

## A custody event with no slot

Such an event promises a retention from now. It was raised again when a lost pin was fetched back with its old slot. Comparing that slot with the node's own was not enough, since the node may be behind.
With told slots, the event now needs a claim that has yet to get its slot, and a block that is on its way to the disk gets none. By the clock, each save renews the running time, which is enough.

## Thousands of waiting gets

Every verdict reviewed every order, so 3,000 waiting gets cost quadratic time. On two busy cores other calls then waited over 20 s, in four runs of five.
A verdict now reviews only the orders that wait for a place. Three such walks took 26 s of CPU, against 79 s: one run each, and the later build had other changes too.
