# Rounds, named proposers and old blocks

We put Swell under unmodified CometBFT, with a block's root as its only transaction. It finalised 4 MB blocks at once. Then a validator
was away for 75 s, and never came back: "has not arrived", for ever. Four things were wrong together.

- CometBFT has heights and rounds, and we had one number. The sketch used `4 * height + validator`, so 100 slots were 25 heights.
- Its proposer is known as a round begins. The sidecar had no way to hear that, and its roster had to be edited by hand.
- Retention was a constant, and nothing said that a block was too old.
- The other validators had those blocks in their chain's store, and could not hand them over.

## How to number rounds

| option | why not, or why |
|---|---|
| The chain counts all rounds so far | Validators decide one height in different rounds, and the round that counts is known only with the next block. They would disagree about the count. |
| Swell counts the slots that it was told of | A node that was away has been told of fewer, so nodes would disagree about what has expired. It would also have to be on disk. |
| A fixed range for each height, with distance as the fewest steps between two slots | We began with this. The live slots are then not one range, and the oldest retained slot moves backwards when a long height ends. |
| **A fixed range, with distance in heights** | One division. Everything that took a range of slots still does. |

The last has a price: all 1,000 rounds of a near height are live. With a schedule, a third of the stake would own a third of them, and
could put 333 blocks on every disk for each height. So a node refuses a schedule by stake or by list where there are rounds. The chain
names the proposers of the rounds that begin, and that is the bound.

`Calendar` now does all arithmetic on slots. It had been in eleven files, including the signing guard's doubt and the size of the store's files.

## A proposer that is named late

Headers that come early were already held, with their pieces. The new input only tries them again.

Simulated: 24 validators on 10 to 40 Mbps in one region, a block of 1 MB, and six of them told late. The mean time to the block, over six seeds:

| | the six | the rest |
|---|--:|--:|
| with a schedule | 595 ms | 636 ms |
| named as the round begins | 603 | 644 |
| 50 ms late | 603 | 646 |
| 100 ms late | 606 | 650 |
| 200 ms late | 810 | 715 |
| 400 ms late | 2,086 | 726 |
| 200 ms late, and asking again | 730 | 706 |
| 400 ms late, the same | 905 | 734 |
| 1 s late, the same | 1,281 | 729 |

We had thought the holding enough, since the 50 ms that we aimed at cost nothing. But after 150 ms a node refuses the header, and its providers
stop. When it was told at last, it waited for lanes that nobody was sending, until the check for a stall. It now asks each provider that it
refused for its lane. The rest still lose up to 90 ms when a quarter of their relays drop out, as they would if those had crashed.

Again at a larger size, simulated: 120 validators on 12.5 to 62.5 Mbps that have had 30 s to measure their links, two blocks of 2 MB, a quarter
told late, and 12 paired seeds. These are milliseconds more than when all are told as the round begins, with 95% intervals:

| | the late, mean | the late, worst | the rest, mean | the rest, worst |
|---|--:|--:|--:|--:|
| with a schedule, across the world | -14 ± 4 | -10 ± 4 | -13 ± 3 | -10 ± 5 |
| 50 ms late, across the world | -1 ± 3 | -4 ± 3 | -1 ± 3 | 0 ± 4 |
| 50 ms late, in one region | 4 ± 3 | 2 ± 2 | 4 ± 3 | 2 ± 1 |
| 400 ms late, across the world | 225 ± 14 | 295 ± 22 | 154 ± 12 | 303 ± 66 |

### A proposer with no notice may be measuring its link

After the link controller was rewritten, one seed in six was 90 ms slower with rounds than with a schedule. We guessed that subscribers had no
time to leave the proposer. But all first chunks came at 98 ms instead of 12: a train had just filled the proposer's queue. With a schedule,
trains end 1.2 s before a node's turn.

| option | why not, or why |
|---|---|
| Leave it: trains take under 1% of the time once a node has started | One block in a hundred decides a chain's p99. |
| The same 1.2 s before every height that has no name yet | With short heights no train would ever run. |
| **An eighth of a slot, either side of when the height is due** | Most trains that began then would be cut short by the block anyway. |

On the 24 validators, over 48 paired seeds, rounds had cost 6.7 ± 4.7 ms and 90 at worst. They now cost 2.8 ± 2.4, and 25 at worst.
A chain whose heights vary by more than an eighth gains less.

## Blocks with no header that a node can judge

There are two such blocks: one that has expired everywhere and comes from a chain's store, and one of a round that this node never
heard of. We had planned a mechanism for each.

| option | why not, or why |
|---|---|
| The chain keeps the signed header, and hands it back | The chain must store something of ours, and the epoch that would judge it is gone. |
| A new kind of transfer, without a header | The catalog, the disk, the search and the feeds all name a block by its header. Each would get a second case. |
| The supplier signs for a slot that means "none" | Nothing would ever prune it, at the supplier or at those who fetch it. |
| **Each node signs a stand-in for itself** | A root binds its commitment, so no other signature was ever needed for a fetch by root. |

A stand-in is a header with another tag under the signature, for the signer's current slot. The wire and the disk did not change. It expires
as any block does, and [fetching by root](fetching-by-root.md) already ignores which slot a holder has. A node never takes a peer's
stand-in, so a peer cannot choose how long a block stays on its disk.

We nearly took the commitment from any refused header, which is one condition fewer. A client would then get a block that was signed out of
turn. That harms nobody, since the signer could supply it instead, but a schedule's "no" should mean no.

The chain must also learn *which* block to supply. A Find for an unknown root becomes the event `wanted`. Peers choose those roots, so each
link has four places, and links take turns for 16 events a second.

"Expired" is 404 with its own word, and not 410. A supply may yet bring the block, and clients that retry on 404 keep working.

## Ten minutes of 100 ms slots

That is 6,000 records, where everything assumed about 100.

| it did this | now |
|---|---|
| The catalog, custody and the store scanned all blocks for a root or an alias, up to once for each piece | each has an index |
| Recovery looked at every record every 10 ms | it sees the clients' roots and 256 gaps, through a window that moves |
| Sync covered the *oldest* 256 slots, so it would have missed the newest | every second question is for the newest |
| A starting node was sent every header that it had signed | the last 256 |
| The driver built a whole status for each header, and a status listed every block | it reads one number; a status lists 512 |
| A file held 16 slots, which with rounds is one block | 16% of the retention |
| The catalog refused clients' roots at 4,096 records of any kind | it counts only those that clients caused |

The limit of 20,000 slots comes from the 16-bit alias that every retained block has.

Retention counts slots, not time, so a chain that outruns its own `slot_ms` has less than ten minutes. Time would differ between nodes that
were told of a slot at different moments, and a receipt must promise the same thing to everybody.
