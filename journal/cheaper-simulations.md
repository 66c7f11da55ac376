# Cheaper simulations

**Problem.** Simulations took 250 of CI's 400 minutes of CPU. One block of `ten-thousand` had not ended after 116 minutes of a core.
No history may change, and no check may be dropped.

**Result.** Sets of thousands cost about half as much, and all three blocks of `ten-thousand` take a release build 72 minutes of a core and 18 GB.
**CI's scenarios gained only 0 to 17%**, which is far less than we wanted.

These are CPU-seconds of incremental dev builds on an overloaded machine. Pairs marked * ran side by side; the others differ in load too, which moves such figures by up to a third.

| | validators | before | after | history |
|---|--:|--:|--:|---|
| `attacks/dripped-seeds` * | 8 | 119 | 116 | the same |
| `attacks/found-headless-pieces`, one block * | 100 | 87 | 72 | the same |
| `custody/aimed-liars-150` * | 150 | 139 | 143 | the same |
| `links/wrong-estimate-storm`, two blocks, without the last three changes | 250 | 46 | 44 | the same |
| `scale/four-thousand`, likewise | 4,000 | 2,800, on an earlier commit | 1,440 | not compared |

## The changes

They were not timed one by one. Each share is that of the profile before the change, and so is the most that it can have gained.

| change | share | in |
|---|--:|---|
| A quorum is weighed by those who answered. An epoch lists its peers and stakes, where each key was looked up in a tree. Searches and repair go through the roster only if they need it | 20%, for all searches in trees; it grows with the set | 1,200 validators |
| Liars look only at the tactics that are due, and do not search 4,096 old messages for each new one | 15% | `compressible-attack` |
| A datagram holds its packet in a box, and there are only as many bags as the threads need | 7%, for all copying; 5% is left | `wrong-estimate-storm` |
| Messages that arrive in order skip the queue, and a meter's paths are a hash table | 3% | the same |
| A control packet is measured before its time only if that can change the time | 9% | `found-headless-pieces` |
| glibc keeps 4,096 freed blocks of each size. This costs up to 40% more memory | 6% | the same |
| The calling thread is one of the pool, and a tick is shared from 64 units of work, not 256 | none; wall time fell by 14 and 35% in the two larger pairs | |

One of these was wrong at first: repair skipped its search for validators behind NAT where a pin still needed the answer. A unit test caught it, and ten equal histories had not.

## What is left

The profiles are flat, and no function has over 5%. Most of the time seems to go on first touches of a link's state, which other nodes have pushed out of the cache; this machine has no counters to show that.
The largest parts are the poll for control packets (9%), custody's tally of its peers' answers (7 to 10%), and the overlay's housekeeping (5%). Trains of padding are half of the bytes of a short run.

We did not build a look-ahead that runs one machine for several ticks. Validators of one region are 1.5 to 3 ms apart, which allows one tick or two.

## A second attempt: threads and memory

The aim was to halve the time and the memory of `proposers/everybody`. **It was missed:** the memory fell from 3.05 to 2.63 GB, and the time on one thread did not change measurably.

| change | gain |
|---|---|
| A run borrows threads only while cores are idle | On a busy machine, two threads had cost 25% more CPU than one, and saved no time. With 32 allowed, three blocks of `a-few-fat-uplinks` fell from 10.5 to 8.0 CPU-seconds |
| A block's window keeps only its proposer's counters | the memory above |
| One bag of datagrams for each tick, and reading a turn's packets ahead | 4% in one pair of runs, which is within the noise |

The lab is 10 to 15% of a profile, and invariants are under 1%, or 5% in long idle runs. The release's program was no faster than CI's build, while an incremental build is 35% slower.
What could still be shared in `everybody` is the hashing of runs of pinned chunks (7%) and the checks of equal signatures (about 7%).

## A third attempt

**The target is missed again.** Beside 9ef0a9f2, on one thread of a busy host, all of `everybody` took 260 CPU-seconds against 281, and 2.40 GB against 2.97. That is one run of each, and includes all other changes since.
The changes below took three of its slots from 35.9 to 32.6 s, with the same history. They were not timed one by one, so each share is the most that its change can have gained.

| change | share before |
|---|--:|
| The nodes of a simulation share a cache of good signatures | 4.8% of the time |
| A transfer's position is guessed from its serial number before it is searched for | 1.8% |
| A link counts its unsent messages, and does not scan for them | 1.7% |
| The lab's probe reads a run in place, and names each message's block once | about 2% |
| A validator that no list names is not weighed lane by lane | 2.5% of CI's simulations |
| The model of the store keeps an entry's claims in a list, where a map's smallest node took 3 kB | 7% of the memory |
| The ledger boxes its entries | 4% of the memory, of which half can be saved |

No function has over 2.5% of the time, but for checking signatures. The invariants are 8.5% of CI's simulations. The pinned blocks are about 0.9 GB of `everybody`.
An incremental build took 36.8 s for those three slots and a whole one 35.3 s, some minutes apart. So the 35% above does not always hold.
