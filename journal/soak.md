# The soak

## The problem

Most runs end before custody has filled. A table that is never pruned, or a descriptor lost with each
dead peer, would show only after days.

## The run

    swell testnet scenarios/soak.toml --out runs/soak     # 12 minutes
    scripts/soak.py runs/soak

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

**That second run failed P4**, the bound on the proposer's upload, for 3,992 of its 4,000 blocks, and
this is not fixed. Each 6 s window held 48 blocks, so the link's count is mostly relaying. The checker
then takes the proposer's own count for the root, if its counts add up to the link's within 2%. In a
repeat with 40 blocks they were 2 to 5% too high, perhaps because small packets share a datagram and
are each charged for one. Its own count was 85 to 89 kB, against a bound of 328 kB. So the bound
seems kept, but the node's byte counters are not accurate enough to prove it for such small blocks.

The summary's bytes for each validator are counted over the same 6 s, so they are too high whenever
slots are shorter than that.
