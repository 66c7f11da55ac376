# Leavers, late sets and lone twins

[The histories](what-a-minority-knows.md#histories-afterwards) and [the audit](the-final-audit.md) left several wrong or unexplained answers. Two are mended, and so is a third fault that the replays found.

## A supply at a validator that has left

Once its last set has expired, no validator admits a leaver. It still answered `supply` with 200, and all others called the block *missing*.
Letting them fetch it would mean admitting and searching every former key for ever. So it now refuses, with 503 `left_set`. That is transient, like its gets, since it may only lack a later set that has its key.

- It still takes a block that a follower has wanted. The follower can fetch it, and the documented handler of `Wanted` stops at an error that it does not know.
- A node that has yet to join still takes supplies, which can be fetched once it has joined.
- After a restart, only the signing record tells a leaver from such a node. One that never signed, or has lost its disk, therefore takes supplies again.

## An older header after a newer one (history 9830038)

Eight replays of the seed, with different extras, did not repeat it. But they show the likely reason why nobody outvoted the node. Its set had three equal validators, and one of the other two was cut off and lacked the same sets.
So at most exactly a third dissented, which liars could do. A node also stays caught up through a partition. Its late sets came in two batches 17 s apart, so the first could put a header out of turn that the second gave back.
A network of state machines gives the same wrong header in that state.

`/header` now says `catching_up` for such a root while the node is partitioned, or while a validator names another set and no quorum names its own.
Waiting on any dissent would be simpler, but one liar could then withhold that header. If a quorum lacks the same set, the older header is still given.

## A follower that stayed unready

One of those replays (`--seeds 9830038 --with rolls`) left an emptied follower unready for 28 s and for 64 s, in the end with nothing to fetch. Two of its upstreams were in no set, so their lists never ended.
It should wait 5 s for them after reading the third's. But it counted from its *latest* comparison with that one, which routine repair repeats every few seconds. It now counts from the first.
In a network of state machines, 7 of 16 followers were still waiting after 16 s, and now none is. Our first test passed without the mend, since its sound upstream was slow too.

## `catching_up` in an overload

The blocks had outlived their retention. A scenario retains 100 slots, which at 150 ms is 15 s, and its clients ask for 16 s.
With 260 validators on 12 Mbps and 265 kB a slot (simulated, seed 4401), 29,790 gets ended *missing*, all within 12 s of publishing. All 7 that were still unanswered at 16 s ended `catching_up`.
That is the documented answer for an old block that is still arriving, or that no quorum has denied. Among 140 validators every block came within 14 s, and no get was refused.
The simulator's check P2b does not know this cause, and is unchanged.

## Not mended

**A sole validator's twin (9820056).** It repeats with `--also twins`. The twin signed three slots again within 0.6 s of its start, and a fourth after the first process had restarted.
Dialling the key's own address would find a running twin, but is not sound. The process at that address cannot find the other, and when it is paused or restarting, its silence looks like its death.
Whichever then signs has no witness of what the other signed. Twins would have to replicate the signing record before each signature.

**A fetched block that leaves `/custody` early (9830061).** Three replays were clean. No validator had been told the height, which [cannot be told apart](what-a-minority-knows.md#what-cannot-be-told-apart).

**A drain behind NAT.** Confirmations are signed, so a relay could carry them. But it needs new messages for offers and confirmations, limits at the relay, and a relayed fetch of blocks that only the drainer has.
A drainer also drops a peer's confirmations of open roots when their link ends, and would not see a relayed peer go.

## Afterwards

The release build played 41 fresh strict histories (23 from seed 9941000, with changing and late sets, and 18 from 9942000, with extras). 36 were clean.
The other five failed only on old blocks that are not deleted, all with told slots. Each first case was at a node that was not ready.
