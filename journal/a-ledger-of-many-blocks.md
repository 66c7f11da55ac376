# A ledger of many blocks

## The problem

With everybody proposing, a retention has 100,000 to a million roots. Several things that recur read them all:

| work | how often | now |
|---|---|---|
| sorting the list of blocks, twice | each comparison after a change | each change updates a paged list with a sum for each page |
| looking for ended claims among all expired slots | each second | a claim is looked at when its slot expires, and then by a timer |
| sorting and counting all jobs | each tick, and each status | indexes by rank and by who waits |
| checking every root of a drain | each tick | 2,048 in turn |
| finding a proposer's other headers in a slot | each block | a range of the index |
| finding the last pin that all keepers get | each supply | a log of its own |

## Figures

`cargo test -p swell-custody --lib -- --ignored --nocapture work_does_not_grow` gives two nodes 2,000 blocks a second from 100 proposers, in slots of 50 ms.
The times are for both nodes together, from one run of the dev profile on a busy machine. One node drains, or refills after its directory was deleted.

| a tick, ms | 16,000 roots, before | after | 106,000 roots, before | after |
|---|--:|--:|--:|--:|
| steady | 35 | 0.6 | 154 | 0.8 |
| draining | 50 | 5.3 | 296 | 5.3 |
| refilling | 74 | 9.3 | 566 | 13 |

A block takes 0.2 to 0.3 ms at both sizes, before and after, including the rig's work and three signatures. During a refill it took 0.57 ms and takes 0.32, since a block that nobody had ordered no longer has all 128 orders compared.
A change of slot, which deletes 100 roots at each node, takes 6 ms at both sizes. During a refill it took 28 and 152 ms, and takes 11 and 22.

## Choices

A balanced tree with a sum in each node would make a digest logarithmic. Pages of 512 need no balancing, cannot be made deep by a proposer that grinds roots, and take 72 bytes an item.
A digest adds up the pages before it, which are about 4,000 at a million roots. We built only the pages.

## Shares of the buffer and the disk

The buffer of unsaved blocks was first come, first served. A proposer that outran the disk filled it, and every other block's verdict was then withheld.
A fixed share for each proposer would be under 100 kB among 1,000. So a proposer gets a place only if half as much as it then has stays free, as switches share their packet buffers.
A save's turn is the present virtual time plus its proposer's bytes in the buffer. An honest block thus waits for the saves that are under way, and for a block or two of each flooder.
Chains with one proposer in a slot keep one account.

## The room for a drain's offers

A key had room for about 1,000 blocks at each peer, whatever their size. Seven nodes with 395 sole copies of 300 bytes were drained and wiped in turn, each passing on what it had taken over, and the last drain never ended.
The room is there to bound the disk, so it now counts bytes, for up to 32,768 pins. That roll ends on real processes, with drains of 10 to 20 s.
With blocks of the largest size the room is as it was. No fixed room can do there, since each of n nodes ends up with a third of all n nodes' pins.

## What is left

Links allow 168 offers and 670 listed headers a second, and repair checks 1,000 signatures and begins 512 fetches. Those are calculated from the limits. So at thousands of blocks a second, a drain or a refill lasts most of a retention. [Drains have since been mended](the-cost-of-a-small-block.md).
