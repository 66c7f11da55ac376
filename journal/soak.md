# The soak

## The problem

Most runs end before custody has filled. A table that is never pruned, or a descriptor lost with each
dead peer, would show only after days.

## The run

    swell testnet scenarios/soak.toml --out runs/soak     # 12 minutes
    bench/soak.py runs/soak

28 validators, 700 slots of 1 s, a 300 kB block in each, world delays and 1% loss. Twenty validators
take turns to fail: 20 kills, 20 power losses, 20 emptied disks and 20 pauses, one every 9 s, with 84
fetches of old blocks.

**The summary's footprints mislead here.** They are means over all nodes, and fell from 29 MB to 25 MB.
A restart hides a leak, and a node that is to lose power keeps its unsynced writes in memory until it
does. So eight validators are never restarted, and the script gives their footprints alone.

Real processes on emulated links, on one virtual machine of 8 cores that did nothing else:

| slots | RSS, MB | open files | disk, MB | pairs | p50, s | p99, s | worst, s |
|---|---|---|---|---|---|---|---|
| from 0 | 18.8 | 17.9 | 16.3 | 2598 | 0.198 | 0.300 | 0.327 |
| from 100 | 21.1 | 18.0 | 30.7 | 2585 | 0.191 | 0.293 | 0.346 |
| from 200 | 21.8 | 18.0 | 31.0 | 2585 | 0.197 | 0.297 | 0.337 |
| from 300 | 21.8 | 18.0 | 31.0 | 2585 | 0.195 | 0.303 | 0.337 |
| from 400 | 22.0 | 18.0 | 30.9 | 2586 | 0.194 | 0.293 | 0.344 |
| from 500 | 22.4 | 18.0 | 30.9 | 2586 | 0.193 | 0.296 | 0.342 |
| from 600 | 22.5 | 18.0 | 31.0 | 2585 | 0.188 | 0.286 | 0.327 |

No promise was broken, and no pair was late. Descriptors, disk and p99 are flat.

## Is 0.7 MB a leak?

Memory rose by 3% over the last 400 slots, or 1.8 kB a slot. If that went on, it would be 25 MB a day
at 6 s slots. So we ran 4,000 slots of 0.125 s, with blocks of 30 kB, a 2 MB archive, and the same 80
faults in 500 s. A leak of that much a slot would add 5.8 MB between the second column and the last.

| 400 slots from | 0 | 400 | 800 | 1,200 | 1,600 | 2,000 | 2,400 | 2,800 | 3,200 | 3,600 |
|---|---|---|---|---|---|---|---|---|---|---|
| RSS, MB | 17.2 | 18.8 | 19.1 | 19.2 | 19.4 | 19.5 | 19.6 | 19.7 | 19.8 | 19.8 |
| p99, s | 0.71 | 0.55 | 0.60 | 0.70 | 0.56 | 0.65 | 0.53 | 0.69 | 0.70 | 0.63 |

It added 1.0 MB, ever more slowly; descriptors stayed at 19 and the disk at 4.9 MB. So the rise does not
follow the number of blocks. It looks like buffers and the allocator reaching their high-water marks,
but we took no heap profile, and twelve minutes cannot rule out a leak of 2 kB a second, or of 15 kB
for each peer that fails. A soak of days has not been run.

## Why that run failed P4

It failed the bound on the proposer's upload for 3,992 of its 4,000 blocks. Each 6 s window held 48
blocks, so the link's count is mostly relaying. The checker then takes the proposer's own counts, if they
add up to the link's within 2%. They did not. Looking into that found three things.

    sed 's/^slot_s = 1/slot_s = 0.125/; s/^size_mb = 0.3/size_mb = 0.03/; s/^count = 700/count = 4000/
         s/^archive_mb = 15/archive_mb = 2/; s/stagger_s = 35/stagger_s = 24/' scenarios/soak.toml >short.toml
    swell testnet short.toml

**The counters were 5% too high.** Each packet was counted with a datagram's 66 bytes of framing, but
QUIC packs short packets together. The transport knew what that saved, and could only report extra bytes:
it kept 4 kB of credit against those, and threw the rest away.

| option | |
|---|---|
| keep all the credit | it is never spent, since the savings outweigh the extras |
| one packet to a datagram | exact, and 5% more real bytes |
| take the saving off whatever is sent next | control would get what chunks had saved |
| **give it back to the packets of the same batch** | chosen. A total never falls, so a purpose's part comes off its next packets |

**Proposers fell silent, and the network collapsed.** This was new since the run above. A proposer that
reaches its cap holds back its control traffic, and here the other 47 blocks' control traffic took it
there. From about block 200 on hardly any block arrived, with the CPU idle, and exact counters did not
help. As a stopgap, a proposer was not muted if its window held more than 8 blocks. The table has that
and the exact counters.

| real processes | before | after |
|---|---|---|
| the counters' error, median | +3.6% | 0.00% |
| least and greatest | 0.0%, +5.3% | -2.5%, +0.9% |
| windows over 2% out | 1,105 of 1,195 | 1 of 4,000 |
| the same, in 100 blocks with no faults | 99 of 100 | 0 of 100 |
| delivery | collapsed; stopped after 1,200 blocks | 0 of 101,614 pairs late; p99 0.71 s |

The host was shared, and at times saturated by other work. In one such spell 13 of 111,777 gets came back
late, which broke P2b, and one publish call of the run timed out. We did not trace those, or the one window.

**Each block paid for the control traffic of all the others.** With counters that added up, P4 still failed
for 3,803 of the 4,000: the checker took the block's own pieces plus *all* control traffic of the window.
The median was 435 kB against a bound of 328 kB, and a node's control traffic alone averaged 376 kB in 6 s,
or 8 kB a block. Node and checker now [count it against the block that causes it](the-upload-cap.md#whose-control-traffic-is-it),
and the exemption for more than 8 blocks is gone. The bound itself is the same.

## Both soaks again

Real processes, of `5d2cde8`, on a 32-core machine that also ran other testnets and a compiler.

The 700 slots broke no promise, and no pair was late. From slot 100 to the end, memory went from 39.2 to 42.0 MB,
ever more slowly, and descriptors and disk were flat. Each hundred slots had a p99 of 0.29 to 0.37 s, but for one of
1.54 s, while the compiler ran.

In the 4,000 short slots, P4 failed once: that proposer's counters were 2.6% over the link's count, so the
checker took the link's. And 6 of 111,834 gets broke P2b, at a node that had just been paused; those
that we looked at were late by exactly a second. That is TCP's first retry. The API's listener queued only 128
connections, and now queues 1,024. The late gets above were probably the same.

With that fix (`bc4c678`), on an 8-core machine of its own, the short slots **broke no promise**: no pair of
101,616 was late, and p99 was 0.22 s. Memory was flat, at 57 to 58 MB from slot 600 on. That level is
three times the first soak's, and we have not traced why. The one P4 window was not traced either.

Both are traced below.

The summary's bytes for each validator are counted over the same 6 s, so they are too high whenever
slots are shorter than that.

## Why memory was three times the first level

We suspected the allocator's thresholds, which had been raised in between. But a node's memory rose in one step, just before its first turn, and by more on a faster uplink:
from 18 MB to 33 at 25 Mbps, and to 99 at 118 Mbps. Its map showed two regions of 22 MB and four of 8.

A proposer that has seen no block [gets memory ready](../crates/node/src/driver/prepare.rs) for the largest that could be on time. Those buffers went back to the system after 64 others had been asked for. But blocks under
1 MB use the heap, so a chain of them never asked. Every block now ages the spares. In the short soak the mean fell from 70 MB to 28 at slot 200 (real).

## Why the counters were 2.6% out

The node counted rightly, and the testnet compared the wrong things, in two ways.

| real processes | windows | least and greatest error |
|---|--:|--:|
| as it was, in short slots | 1,200 | -1.3%, +1.0% |
| compared between turns, on a saturated host | 1,200 | -0.14%, +0.13%, but for +0.7% and +5.0% at one node |
| and allowing for the uplink's drops, in the soak below | 700 | -0.11%, +0.04% |

The engine counts a turn's packets before the link does, so a reading in mid-turn was out by a burst, of up to 90 kB, either way. And the engine counts packets that its
uplink's queue then drops, which the link does not. We infer the second from its sign, since the history has no drops for each node and window. Kernel links still have both errors.

## With followers and full caches

    bench/soak.py runs/soak --swell target/release/swell

The scenario now has eight followers, of which four are killed in turn, and every second block is of items. Its caches of 8 MB turn over in about 25 slots.
Real processes, at `25b763f`. These are the nodes that were never restarted:

| from slot | 100 | 200 | 300 | 400 | 500 | 600 |
|---|--:|--:|--:|--:|--:|--:|
| a validator's RSS, MB | 35.6 | 40.4 | 41.9 | 42.9 | 44.0 | 44.5 |
| a follower's RSS, MB | 27.7 | 32.4 | 32.9 | 32.9 | 33.0 | 33.1 |
| a validator's open files | 24.7 | 24.6 | 24.5 | 24.5 | 24.5 | 24.8 |
| its disk, MB | 45.5 | 46.6 | 46.7 | 46.4 | 46.6 | 46.3 |
| validators' p99, s | 4.29 | 2.86 | 0.74 | 0.35 | 0.39 | 2.81 |

**The host's load was 40 to 120 on 32 cores, and the run broke P2a, P2b, P2e and F1.** The late blocks came in a few spells, in other slots than in an earlier run of the same seed. It says nothing about time.

RSS rose by 10.1% from slot 200, just over the script's limit. This time we read the allocator's own figures (`mallinfo2`, from a preloaded library). The heap *in use* was
flat from 240 s on, at 13 to 14 MB in validators and 9.2 MB in followers. What grew was freed memory that glibc keeps, from 13 to about 18 MB, most of it during those spells.
