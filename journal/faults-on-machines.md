# Faults on separate machines

## The problem

The testnet imitates its faults. Its power loss is a disk that we wrote, its partition a filter in the
process, and its wrong clock an offset. A mistake that the imitation shares with the node would pass.
So production `swell run` processes met the same faults from outside, and the
[conformance suite's checker](../conformance/README.md#on-separate-machines) judged what their clients saw.

## The set-up

All figures are real. 20 validators ran on 10 separate virtual machines of 8 cores, with an MTU of
1,500 and round trips of about 3 ms. Each declared 100 Mbps; nothing else capped it. Slots were 2 s,
and the archive 10 MB, so that old blocks had to come from custody.

An eleventh machine ran `conformance/run machines load`. It offered a block of 50 kB to 1.5 MB in every
slot, fetched it from every node, fetched old blocks, and sampled custody at ages up to 122 slots.
Times include the hop to that machine. These are small blocks on a short network: the run tests
promises, not speed.

| about, s | fault | validators |
|---|---|---|
| 0-65 | a disk held to 20 operations a second, and then power loss | 2 |
| 0-255 | clocks 1.5 s ahead, and 1.5 s behind; they count as live | 2 and 2 |
| 10 | power loss | 2 |
| 10-50 | a full disk; power loss at 90 | 2 |
| 130-150 | a partition | 6 |
| 165-180 | a partition in which they hear, and are not heard | 4 |
| 195-210 | the reverse | 4 |
| 225-245 | paused, for 8 s or 20 s | 6 |
| 255-275 | clocks 7 s ahead, 30 s behind, and an hour ahead | 2 each |
| 280 | power loss, after the 7 s, with 100 slots in custody | 2 |
| 310-375 | the machine is replaced by an empty one | 2 |

For each power loss, a watcher on the machine froze both nodes at the next `custody` event, and the
machine then lost all that was not synced. They came back bound to loopback, so with no peer, and
every chunk that they had acknowledged and still owed was read and checked against its root. Once,
on the slow disk in the second run, no event came within the watcher's 8 s, and the power went anyway.

## What failed

**A clock that was put right did not bring its node back.** Slots could only advance. After 18 s with
a clock an hour ahead, two nodes stayed in slot 1,961 while the chain was near 200. They took every
block for stale, refused their turns, logged nothing about it, and said that they were ready. That
would have lasted the hour. No scenario had moved a clock by more than a few seconds.

| option | |
|---|---|
| report it, and leave it to the operator | the validator is out until someone wakes |
| exit, and be restarted | a chain that embeds the node would have to handle it |
| distrust a leap forward | it is right after a suspend, or when a clock is first set |
| **follow the clock back** | chosen. The node is then one that has lost its disk, which it can already mend |

Going back is safe because the signing guard is on disk and takes no notice of the clock, and the node
asks its peers again before it signs. `a_node_rejoins_when_its_clock_is_put_right` covers it.

**Our full disk was not full.** Filled once, the node gave up its archive to make room, as designed,
and went on taking custody to the end. The check, which wants to see a fault, failed. We left it as it
was, and made the fault harsher: in the second run a loop took every byte that was freed.

## Results

The second run had the fix, and the same schedule. Each ran for about 225 slots.

| | first run | second run |
|---|---|---|
| requests | 104,831 | 87,174 |
| wrong bytes, of blocks returned | 0 of 4,433 | 0 of 4,763 |
| pairs over 2 s | **92** of 2,878 | 0 of 2,947 |
| p50, p99, worst | 0.07 s, never, never | 0.07 s, 0.42 s, 0.73 s |
| askings that were owed an answer, and had none in 12 s | **560** of 4,349 | 0 of 4,039 |
| publish calls refused by a live proposer | **7** of 371 | 0 of 374 |
| acknowledged chunks lost to a power cut | 0 of 70,597 | 0 of 52,152 |
| custody lists that lacked an acknowledged chunk | 0 of 1,773 | **1** of 3,617 |
| lists that were not pruned after 120 slots | 0 of 335 | 0 of 2,371 |
| lists not restored 30 s after a loss | **4** of 8 | 0 of 185 |
| signs of a full disk that were missing | **64** of 66 | 0 of 66 |
| slots signed twice; offences charged | 0; 0 | 0; 0 |

A pair counts only if the proposer too was live from 6 s before the publish to 4 s after, which is
[less than P2a asks](checking-the-checks.md).

But for the full disk, every failure of the first run was at the two nodes whose clock had leapt.

So is the one in the second, for which `check` still exits with 1. Promise 5 does not cover a clock
that leaps an hour, so we noted those disks as emptied. The note came 1.3 s before the leap, and a
block was acknowledged in between. The node fetched it again within a second of its clock's return.

On the slow disk, a receipt took 0.4 to 1.0 s where it had taken under 0.1 s; two took 1.9 s and 8.7 s.
Delivery from that machine stayed on time.

**Can the check fail?** The checker caught its planted forgery for every check that the second run
exercised. An unsynced file, written just before each power loss, was empty after each. And in a short
third run, two nodes had `fsync` and `fdatasync` replaced by nothing: the read-back failed for all 14 of
their blocks.

## A third run, after the store had changed

Pruning and the signing guard were then [reworked](clocks-that-leap.md), so `c6a22cd` was tried again. Only
three machines could be had: six validators, with the clients beside the two that no fault touched. In 200
slots it had a slow disk, three power losses, a full disk, partitions both ways and one way, a pause, and a
clock an hour ahead for 15 s, followed at once by one of those power losses. No machine was replaced.

Every check that it exercised held. With no peer, the nodes gave back **all 205,814 chunks** that they were
asked for, which were all that they owed, and this time the disks whose clock had leapt were not excused. The 694 pairs had a p99 of 0.25 s.

## With blocks sent ahead

`526b652` had ten validators on five machines, and `load --ahead`, which sends nine tenths of each block during the slot before.
Four machines lost power, two at a time, just after a `custody` event; one had a disk held to 20 operations a second. With no peer, the eight nodes gave back
every chunk that they owed, in 490 of 490 cases. No wrong byte came in 236,807 requests, and the 1,172 pairs had a p99 of 0.17 s.

M2 broke in 3 of 311 cases, and the fault was the new load's. It published only once its calls to `ahead` had returned. Those to a frozen machine hung for a minute, so it offered
three blocks 29 slots late, and they were rightly refused. It now publishes on time whatever became of those calls. The check is unchanged.

Custody then came to be written past the page cache, so `0d62e80` was tried too: eight validators on four machines, of which two lost power, one with a slow disk. Every check that it exercised held,
M2 in 98 cases and the read-back in 116. But this kind of power loss keeps direct writes even if they were never synced, so it now shows less about the sync than it did.

## What is still so

- That machine was cut off while its clock was ahead. `check` wants acknowledged chunks listed even by a
  node that is noted `down`, and such a node hides them by design, so it would probably have failed.
- The proposer's upload, and liars, were not tested here. The testnet and the suite's trials do both.
- The power loss is that of a virtual disk, which tears no page.
