# Late blocks, traced

A review and the search left seven runs in which a block was very late or "never came", and nobody knew why. We traced each, in the
simulator at 9e27627, to see whether any hid a wrong answer or a block that was lost for good. They fall into four classes.

## The allowance was spent on the wrong things

**`attack-third` with 100 validators, seed 8, first block.** It was not lost: it came after 6.5 s, and to the last validator after 9.1 s. The
tool that reported it counted 6 s as never. It was not certified before it could be had.

1. In the search before the proposer's turn, two trains that lost 33% and 45% were read as 4.0 and 3.0 MB/s. A correct estimate of 1.56 MB/s became 2.59.
2. The proposer sent at that rate for a second, and 1,061 packets were lost. Resending took 0.62 B.
3. Entries that withheld took most of the rest. The allowance was spent after 1.96 s, when others had acknowledged 1,391 of the 1,421 chunks needed.
4. Nothing could move until the allowance was renewed at 6.2 s.

**Search seed 4000967, fifth block.** Five validators with no delay between them, behind policers. The proposer's uplink had never been seen
full, so it opened at twice its rate, and spent the whole allowance in 32 ms. It lost 2,164 packets, and others had 1,475 of the 1,576 chunks needed.
The block was certified at 6.2 s.

Both are one fault: the first hop could waste what it needed to finish.

## The last block's traffic never ends

**`tidewater-attack`, seed 20501, four blocks.** The attackers subscribe to everybody, never say Stop, and report most packets lost. Only the first block meets idle links.

| block | p99 | an honest node sent: relayed, and again | packets dropped at uplinks | median uplink: true rate over believed |
|--:|--:|--:|--:|--:|
| 1 | 3.6 s | 8.1 B, 1.1 B | 8 million | 0.93 |
| 2 | 15.8 s | 7.4 B, 2.5 B | 17 million | 0.92 |
| 3 | 10.3 s | 10.3 B, 7.7 B | 79 million | 0.81 |

Feeds to the attackers outlast the slot, so the median uplink is busy for all of its 6 s. No pause comes in which to correct an estimate. A node that believes too much
drops packets in its own queue, honest peers' too, and sends them again. The second proposer sent 24 B of the *first* block during its own turn, and lost 111,000 packets.

## Reordering was taken for loss

Seeds 4926, 8917 and 2005614 all have 3 to 7 ms of jitter. They pass at 9e27627, and fail again if only
[the fix for reordered trains](estimator-a.md#reordering-is-not-loss) is taken out. So they were the same fault as seed 6585.

## A new node would not sign

**Seed 4000143, first block**, is by design. The proposer shares its uplink with TCP that keeps a queue of 970 ms full, so it needs 5 s to
make its links. Its disk is new, and no peer knows of any block. It must then hear from all eight peers before it signs, or wait 3 s after the last answer.
One peer had not connected, so it refused to publish for 4 s, and was not ready. The block then took 2.2 s. The checker counts from the client's first try.
We keep the wait: it is what stops a wiped node from signing twice.

The seed still fails at `bc56989`, and for the same reason. With other draws, a partition from 6.2 to 10.4 s catches the proposer before it has heard enough, so it
signs at 11.5 s. The block is certified 3.2 s later. One validator has lost power by then, and has it 1.2 s after coming back.

At `526b652` the seed passes, by the luck of its draws. Seeds 4020184 and 6030110 fail in the same way: a new node behind TCP's deep queue waits 3.5 s or more to sign, and
breaks P5c. The node is right, since it is not ready and says so. [The guarantee](../docs/guarantees.md#2-on-time-or-missing) now says that the proposer must be ready. The checker
makes no such exception, because a node could then excuse itself, so the search will go on finding these.

## An estimate that was talked down

**`lost-seeds-4`, seed 5.** One validator of four reported its seeds lost. The review's `--diagnose` showed the proposer's estimate of its uplink stuck at 1/28
of the truth, and two blocks never came. We did not trace it further, since [the controller](the-link-controller.md) and [the first hop](the-first-hop.md)
were both being replaced.

## Run again at `bc56989`

| run | at `9e27627` | now |
|---|---|---|
| `lost-seeds-4`, seed 5 | two of six blocks never came | all come, within 1.39 s |
| `attack-third` with 100 validators, seed 8 | 9.1 s | 2.93 s at worst |
| search seeds 4926, 8917, 2005614 and 4000967, and [the five with a liar among four or five](a-core-of-parts.md) | see above | no promise is broken |

A seed draws differently after any change, so these show that the runs pass, and the paired runs in those two entries show why.

## How many links a node has

`dead-proposer-dial-storm` expects at most 200 links. Over seeds 0 to 7, the most that any node had was 184 to 204, and it is seed 1 that has 204. The
200 was never a mechanism. A proposer's 24 lane-mates, sample of 112, and 30 providers and standbys come to 166, and whoever picks *it* adds to that.
In `tidewater-attack`, all 333 attackers dial everybody, so a node has over 420.

We considered a cap on links that a node did not choose, and left it out. A node cannot tell an honest subscriber or proposer from an attacker when it dials. So attackers
would fill every such cap first, and shut the honest out. The true bound is one link for each validator. What a link can cost is
[bounded for each key](transport-allowances.md). [The specification](../docs/protocol.md#3-transport) now says so, and the scenario's 200 only guards its own seed against a storm of dials.
