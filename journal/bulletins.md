# Ready without a place

**Problem.** Custody believes only a follower's named upstreams, and heard them only on a link. An entry point has 128 places for strangers, so three of them could make about 300 followers ready. The rest got live blocks, never learnt of one that they had missed, and gave no list.

**Decision.** An upstream signs once what it would tell each follower, and the trees pass that on. [The protocol](../docs/protocol.md#bulletins) has the rules.

| option, judged by reasoning | why not |
|---|---|
| believe the sources in the trees | keys are free, so strangers could make a follower ready that lacks blocks |
| visit the entry points in turn | 32 brief places of 2 s give 10,000 followers one visit in 200 s |
| tunnel each poll and comparison, with signed answers | 4,000 signatures a second at each entry point |
| sign a digest of the list, and get the headers from strangers | a follower needs to know that it has *all* of the list. One equivocator makes honest lists differ, and no digest would match for a retention |
| **sign a log of the list's changes** | built |

The log is append-only, so any node that has read it can serve it, and no request travels up a tree. Its price is memory: each reader holds about 500 bytes for each retained block and upstream.

**Custody has not changed.** A stand-in answers its polls and comparisons from the log, and it sees a link. So every rule on whose word counts stays written once. Tips and bulletins share the choice of whom to ask.

**Freshness rests on wall clocks.** A nonce from each follower, hashed together up the trees as in Roughtime, would need none. But whom a follower asks is no tree, and each hop would add a tick and a proof. So a head counts for 6 s, and is taken to be 1 s older than it says.
A head that comes on the author's own link corrects a wrong clock. A follower whose clock is slow, that never gets a visit, and whose sources all delay heads by just that error, is ready with news that old.

**Bulletins answer no search.** Strangers could withhold any block, so a follower that has only stand-ins never says *missing*.

Only a public network uses bulletins, and only while a named link is absent or new. No simulation without followers has changed.

# Compressed and small blocks for followers

Followers were pushed plain stripes of every block. If it had a recipe, validators had none of its chunks until they had unpacked that, so followers also lost the cut-through.

A recipe is now pushed in its block's place if it needs no parity and its turn has no other blob. A flag in the header would be exact, but would change what validators send. Known items nearly always come with parity, and a wrong guess costs a follower one round trip.

A small block goes whole from two sources, as pieces. One message would have been less code, but messages are not paced behind the validators' traffic, and a seat holder could draw 16 kB at once.

**Deputies stay.** In a network that is not public a validator admits no key that it has not been told of, so the trees cannot replace them.

## Figures

Each is one simulation of a file in `scenarios/followers`, on its own seed. Times are p99 in seconds. None was run without the change, so what each gains is by reasoning: six places would have made a fifth of the crowd ready at most, and plain stripes cost 1.3 times the block or more.

| scenario | validators | followers | ready at a publish | download |
|---|--:|--:|--:|--:|
| `a-crowd-with-no-places` | 0.18 | 0.39 | 100% | 1.96 of 50 kB |
| `a-crowd-among-liars` | 0.17 | 0.31 | 100% | 1.93 of 50 kB |
| `a-crowd-and-compressed-blocks` | 0.21 | 0.48 | 100% | 0.56 of 1 MB that compresses to 0.4; 0.61 on real processes |
| `a-crowd-and-small-blocks` | 0.16 | 0.28 | 100% | 3.5 of 4 kB |

## Mended beside it

| fault | cause | now |
|---|---|---|
| a follower of leavers was ready, and got no block unasked for 18 s | a leaver announces a block that it does not have. That counted as arriving, so repair waited 15 s, and searched 3 s later | an announcement counts for 1 s of silence, and a follower of outsiders searches at once |
| a withholding relay counted as working again after a pause in the blocks | misses were forgiven by time, even at a source that still had its seat | only a source with no seat is forgiven |
| a follower with no place got no certificate | it asked only named upstreams | it asks two sources. Any two would flood all trees, so a relay asks its own stripe's parents |
| a block that all had lost held up the feed | the reader waited for repair | a gap, `lost`, after 10 s of readiness |
| a relay that moved with its upstreams was not found | only they had its record, and nobody looked them up | a stranded follower also asks validators where others are |

The first fix for the leavers made such a follower unready. Two cases of the released behaviour then failed, since they need a joiner's or a leaver's follower to be ready.

## The crowds again

One run each of `scenarios/crowds`, on fresh seeds. All are within their files' limits, and the last two columns are the followers'.

| scenario | validators' p99 | p99 | download |
|---|--:|--:|--:|
| `a-crowd-and-short-slots`, with a tail of 7 s and a limit of 4.8 on upload | 0.216 | 0.258 | 1.68 |
| `a-crowd-at-three-doors` | 0.276 | 0.312 | 1.48 |
| `a-crowd-loses-a-provider` | 0.278 | 0.726; the slowest 1.13 | |
| `a-crowd-and-full-blocks` | 1.646 | 1.960 | 1.41 |

The three doors' 100 followers were then all given the tactics of `followers/hostile.toml`, and `subscribe`, in a public network.

| seed | validators alone: p50, p99 | beside them | mean upload, alone and beside them |
|--:|---|---|---|
| 1 | 0.158, 0.282 | 0.160, 0.266 | 1.7, 6.8 |
| 2 | 0.166, 0.282 | 0.170, 0.284 | 1.6, 6.0 |
| 3 | 0.184, 0.254 | 0.188, 0.264 | 1.7, 5.7 |

The p99 moved by −5.7, +0.7 and +3.9%, and the median by up to 2.4%. Three seeds cannot show that it stays within 3%.

**Not measured.** `a-thousand-followers-in-trouble` was stopped unfinished after 14 minutes of a core, so its limits are only targets, and bulletins have been run with 60 followers that lack places, and no more. Ten thousand would take hours of a core.
M35 passed its one run on real processes, though nothing was changed for it. Simulated with a cut of 30 s, the backlog came in order, but only 13 of 56 blocks came before they expired. The follower downloaded 1.38 times each block, which leaves little of a half-loaded link.
