# What strict histories still find

176 fresh `--strict` histories ran on three builds of the ledger, three to eight at a time on two cores. 163 were clean.
Of all, 56 had rolls, 55 backups, 66 replays, 51 NAT, 65 twins and 32 copied folders.

| histories | what the checker saw | cause | outcome |
|--:|---|---|---|
| 4 | a pin ended some heights early | Two thirds of the stake lagged behind the true height. The histories' chain goes on without a quorum, which a real one cannot | [mended](#a-minority-that-is-ahead) where a validator within reach knew the true height |
| 1 | the same | A paused node with two thirds of a stale set was a quorum by itself, and dated its pins before anybody had answered | mended: it waits up to 5 s for the others |
| 1 | ready without its pins | A former sole validator was restored, and had yet to be given the later sets | It cannot know before it has them. It also stayed ready afterwards, which is mended |
| 1 | a second signature | A former sole validator again: restored, alone in its last known set, and asked to sign at once | [mended](#a-sole-validator-that-has-had-peers) for slots by the clock |
| 1 | *expired* of repeated bytes | A cut-off proposer had just published them again, with no certificate | documented |
| 2 | old blocks were not deleted | The node was outside the set, and heard no quorum | N-keep9 |
| 1 | a calm node was not ready | The history gave over 16 future sets before any slot, and did not repeat the refused reload | a stated limit |
| 1 | a follower did not get a supplied block in 26 s from its only reachable upstream | probably [a grant that duplicates could not raise](#a-follower-behind-a-trickle) | mended |
| 1 | the same | It waited over 45 s for five blocks, where others gave up after 14 s | [mended](#two-needless-waits) |

After the first mends below, 456 more ran on four builds, and 434 were clean:

| histories | what the checker saw | cause |
|--:|---|---|
| 12 | old blocks were not deleted | N-keep9 |
| 4 | the same, or a short list | faults of the checker, which are mended |
| 1 | a pin ended early | No validator within reach knew the true height |
| 1 | the same | Probably a stale poll. A unit test shows that fault, which is mended; the history was not replayed. A restarted node had guessed slot 0, and heard a quorum of that slot's set. It kept that poll when its chain told it an old slot of a later set |
| 1 | a certificate was not valid | W1: most of the stake lacked the next set |
| 1 | a second signature | [twins that were kept apart](#two-second-signatures-that-no-peer-could-show) |
| 1 | a calm node was not ready | [mended](#a-block-that-was-owed-and-hidden) |
| 1 | validators lost their turns | probably a starved host |

## A minority that is ahead

In two of the first four, some validators were at the true height, and the quorum caught up within seconds. We tried holding a poll back for 5 s
while any linked validator says that it is further on ([the patch](../bench/experiments/pin-slots/wait-for-a-minority.patch)).
Five of the seven model checks then failed: one boasting liar kept pins past the time by which the disk must be empty.

That patch let a claim hold a poll back for as long as it was repeated. Three bounded rules pass all the model checks:

- With told slots, a poll waits up to 5 s for an answer from every live link, whatever the answer says.
- One validator is believed for a retention beyond the proven slot, where it was believed for the leeway.
- A claim further off is remembered with the pin, in memory. If the node's own chain gets there while the pin exists, the pin takes that slot.

So a liar can have a pin kept for one more retention, and a wild boast changes nothing. A true lead of over a retention looks like such a boast, unless the chain catches up quickly.

In two of the four, nobody within reach had been told the true height: the chain had gone on beyond a partition, or without telling any validator.
The node then sees a supply and a fast run of slots, just as it does on a fast chain, whose pins must expire. We considered leaving a pin without a slot until the chain has moved.
A chain that runs through a retention and then halts would keep its pins for good, so we did not build that. No chain advances without a quorum, and the checker now tells this case apart:
two thirds of the stake lagged, and the debt is over by the highest height of any validator within reach. It still fails the records in which a linked validator was ahead.

## A sole validator that has had peers

Four former validators had seen the first signature. Their set had expired, so the restored node refused their dials, and it signed 0.4 s after its start.
Dials from unknown keys cannot be evidence, or any stranger could take a turn. But the node's own roster showed that the chain has had other validators.
Such a node can have no quorum of witnesses, so it now refuses the slots that it could have signed before it started.
The first version judged that before the node had been given all its sets, so it passed its unit test and never fired on a real start.
A chain that has only ever had one validator loses no turn. With told slots the rule would halt the chain, so there a set's last slot remains the remedy.

## Two needless waits

Readiness waited 60 s for pins that nobody had, in about one history in twenty. A trace of the awaited jobs showed two causes.

- A peer had named a pin, and had then lost or deleted it. It looked like a busy holder. Its reply to the search now withdraws its word.
- A relay had once said that it was fetching some pin. That kept all other pins waiting after this one had arrived. The wait now ends with the relayed pin.

## A block that was owed and hidden

With short slots, a block is listed for a few more heights than it is served. If a jump stopped the chain within those heights, the block stayed on disk, owed and not servable.
Repair then fetched it again and again, and a restarted node was not ready until the files went, 30 s later. A hidden block now has no job.

## Two second signatures that no peer could show

In one history a sole validator's twin signed, and was killed with its disk 0.25 s later. In another a validator signed while cut off, and was killed before it had met its twin.
In both, the other process then heard from its peers, none of which had seen the first header. Both are assumptions of signing, and the checker now counts them apart.

## A slow survey

Among 140 real nodes, 60% had a new set, and one of the other 56 was still ready after 50 s. Most of its contacts agreed with it, so it asked one stranger a second, a pace meant for a single liar.
It had already found 49% that differed. A node now hurries once over a third do. The next run passed, but so had earlier ones, and the in-memory network does not show the fault.

## A follower behind a trickle

The record showed that a live block of 1.7 MB was unfinished at that follower for the whole 26 s, and was never reported late. So it was gaining, slowly, and an upstream serves live blocks first.
A follower with a ceiling cuts an idle upstream to 1/16 of its share, here 26 kB/s, and only new chunks raised that again. An upstream does not know what the others have sent, so it can begin with hundreds of duplicates.

The history's own cuts did not bring that about in 14 tries. Restarting the last upstream did: the block came at 26 kB/s, and the get took 6.6 to 15.9 s in four runs.
Now every valid piece that was asked for earns the grant. That gives a hostile upstream nothing that one new chunk a second did not.
`followers/the-last-upstream-begins-a-block-again` never delivered its block before.

## A follower that was ready without its blocks

A soak found a restored follower ready without a block that it had confirmed. Followers skipped the round of lists that holds a validator's readiness, although the promise on custody makes no exception for them.
A follower now has one such round, at its start. It waits 5 s for the other upstreams' lists after the first. With a kept disk it stops waiting after 10 s for newer blocks that an upstream has whole.

## A custody event with no slot

Such an event promises a retention from now. It was raised again when a lost pin was fetched back with its old slot. Comparing that slot with the node's own was not enough, since the node may be behind.
With told slots, the event now needs a claim that has yet to get its slot, and a block that is on its way to the disk gets none. By the clock, each save renews the running time, which is enough.

## Thousands of waiting gets

Every verdict reviewed every order, so 3,000 waiting gets cost quadratic time. On two busy cores other calls then waited over 20 s, in four runs of five.
A verdict now reviews only the orders that wait for a place. Three such walks took 26 s of CPU, against 79 s: one run each, and the later build had other changes too.
