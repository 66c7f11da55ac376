# Stranded blocks, starved nodes and a follower's order

Three open faults of d85caf12. Each mend acts only in the state that was broken. The host was overloaded throughout, with a load of 100 to 400 on 32 cores.

## Blocks that seemed lost among thin uplinks

**They were late, and not lost.** [The earlier runs](earned-uplinks.md) ended 8 s after the last block. With a tail of 45 s, every pair came on each of five seeds. But the promised 12 s was broken.

The network is `links/uplinks-that-must-be-earned`, and a fifth of all validators, data centres among them, boast and withhold. The lanes without an honest centre then flow at 3 Mbps.
A traced home got 150 to 1,000 chunks a second, on a downlink that carries 4,300. Its late blocks trickled, so each counted as a queue for the next, and only the first sought other sources. The centres had whole blocks and idle uplinks.

**The mend.** A live block is *stranded* at 6 s if the downlink is under 40% used and some contact claims 16 times the median uplink. It then leaves its lanes, and waits for no earlier block.
The last condition keeps the rule out of overloads among equal links, where requests by name only lengthen the queues. A liar can meet it, but not the other two.

| the slowest pair, in simulated seconds | seed 2 | seed 4 | seeds 3 and 5 |
|---|--:|--:|--:|
| d85caf12 | 19.6 | 16.8 | 14.7, 25.1 |
| stranded at 6 s | 11.0 | 12.1 | 8.1, 12.8 |
| stranded at 4.5 s; at 3 s | 12.4; 11.3 | 11.7; 11.7 | |
| at 6 s, and only whole holders with fast uplinks are asked | 11.9 | 14.3 | |

**What is left.** No lower age helps, since the centres themselves have a block only after 6 to 12 s, and the homes follow within about 3 s. The proposer's cap has gone into seeds that wait in the homes' uplinks.
The seeder would have to leave out lanes that have no fast member, or fast validators would have to [relay other lanes](earned-uplinks.md#not-built).

## Estimates after a starvation

Packets are timed when they are read, so a node's own socket looks like a slow link with a deep queue. Three things made [such an estimate](the-redesigns-under-faults.md#what-is-open) last. They were found by reading, and then shown on the unit tests' model of a link.

| cause | mend, while the node counts as starved |
|---|---|
| Each cut slowed the traffic, and the next reading of the same queue cut again | A queue with no loss leaves 40 Mbps, or what the link had shown if that is less |
| A train that met a queue settled the cut, and erased what the link had shown | The cut stays a cut. It holds for 4 s at most, and expires on an idle link too |
| The next probe waited for its budget: 280 s for one train at 1 Mbps | A rate under 40 Mbps is probed again when the starvation ends, at intervals that double |

A node is starved for 1.5 s after its network thread has wanted half a core, or a timer has run 25 ms late. Both need a driver that reports its load, so simulations without `node.cpu` are unchanged.

**Such readings are not ignored altogether.** A host that is always busy would then never learn that its link has slowed. If only the peers are starved, the node cannot know, and a settled cut lasts until the next routine probe.

`test_a_scarce_resource_under_faults` on one core passed four runs of four: twice with the seed 8131 that had stalled, and with 8132 and 8133. The unmended build was not run beside it, and the host had been busier then, so the test stays marked as open.

## A follower's backlog

After a cut of 30 s at half load, old blocks come at one in 1.7 to 2 s, which the test allows. The upstreams' uplinks are the limit, as in `M24`. What failed was the order, for two reasons:

- The roots become known in any order, and the first few take all the places. Live blocks then leave room for one more at a time. Now two roots at a time may pass a later one without a place.
- Only blocks that had not begun were moved back, and a block that was asked for again went to the end of its upstream's queue unnoticed. The follower now tracks that queue, and moves any later block back.

| real nodes, seconds until each of the first six blocks | |
|---|---|
| d85caf12 | 15.5, 17.2, 19.2, 23.1, 21.0, 23.7 |
| | 14.3, 10.2, 15.7, 17.9, 21.1, 6.6 |
| | 2.8, 7.8, 9.9, 12.3, 11.3, 21.8 |
| mended | 4.2, 9.2, 5.7, 10.7, 12.6, 15.8 |
| | 2.3, 5.2, 7.0, 8.6, 10.2, 11.8 |
| | 3.5, 10.0, 11.8, 12.8, 15.6, 17.3 |

The two changes were not run apart. `test_a_followers_backlog_comes_…` failed its one run on d85caf12, and passed five of five after.

**A restarted validator's backlog is not mended.** Its test failed once in those six runs: 17 of about 42 missed blocks had not come when they expired or the run ended.
The first seven came in 6 to 18 s. The link's spare rate then went to the last fifteen, which had still been live at the restart, and the blocks between waited. Why they did not pass was not traced, and nothing was changed for it.

## A short outage spends the cap

In 2 of 6 runs of `proposers/sixteen` on 25 machines, one block reached nobody until 6.2 to 6.5 s, and its proposer had sent 2.34 times the block. One of those proposers lost 20,914 packets in its run, where the median was 407. The other lost no more than most.

`X5-a-short-outage-spends-the-cap` gives the same picture, which does not prove the same cause. Among 16 on 500 Mbps, the proposer of a 1 MB block loses all that it sends for a moment:

| | the slowest pair of each such block, in simulated seconds |
|---|---|
| under load, 40 ms of loss | 0.3 at most |
| under load, 100 ms | over 6 for all three; 6.5 at most |
| idle links, 100 ms | 2.1, 1.8, 6.1, 2.0 |

All of a fast proposer's seeds leave within a round trip. On idle links [the budget](../crates/live/src/transfers/seeder/budget.rs) keeps back 1.08 times the need, which leaves almost nothing for control and waste. Under load it presumes that the uplink carries what it has just carried, and keeps nothing back.
In the traces of the three stalled blocks under load, 1,417 to 1,422 of the 1,422 chunks left within 50 ms. Only 10 to 20 a second followed, until the cap had ended. One of those proposers also sent all 1,422 of each of its three healthy blocks within 110 ms.

**It was mended later, by [a window](a-window-for-seeds.md).** The bytes are gone before anything shows the loss, so no rule that waits for evidence can help. A reserve must leave k chunks, so about 1.15 times the block at most may go before any acknowledgement. That makes the last seeds of every healthy block wait for an acknowledgement, and needs measuring on all the loaded scenarios.

## Not attempted

A colluding third at half load, and [the advice on full cores](advice-on-full-cores.md), each have a test that is expected to fail. On d85caf12 with seed 1, the colluders' last third had a p99 of 5.4 s.
In the second test, six simulated nodes carry blocks of 0.9 MB within 0.7 s, and the advice settles at its floor of 0.5 MB.
