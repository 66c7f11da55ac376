# One scheduler

## The problem

The next piece was chosen across six files, by three enums that said nearly the same. Eleven files asked whether the network was
*quiet*, and waited for a pause between blocks. Real links have no such pause. We knew from three cases, all simulated:

- Small blocks 250 ms apart slowed a 16 MB block from 1.6 to 2.3 s. The current slot's block went first, whatever it was.
- A node that served old blocks filled its router's queue, and its own block then waited behind that: 2.4 s against 1.4, and 2.7 s at the full size.
- A tiny block of a neighbouring slot, dripped a chunk at a time, paused the current block's repair. We had suspected this, and a test showed it.

## What we chose

`transfers/scheduler.rs` has one order: tier, rank, turn. The receiver's side uses the same function, and `egress` only paces.
Everything below a live block is a scavenger, which needs no pause. `is_quiet` and its timers are gone.

## The order among live blocks

This was the hard part. Three cases pull different ways. A small block should wait for a large one. A late block should be allowed to finish.
And an attacker's block, sent just ahead, should not hold up an honest one. Times are simulated p99s in seconds, of one seed unless said.

| order | 16 MB among small blocks | a late block; the next | honest 2 MB, 0.1 s behind 4 MB |
|---|--:|--:|--:|
| before: the current slot first, but for one that is further along | 2.1 to 2.2 | 1.8; 2.5 | 2.2 to 2.6 |
| as they began, and a block waits 1 s at most | 1.85 to 1.98 | **2.9**; 2.5 | |
| the same with 1.3 s | 1.78 to 1.98 | 1.8; 2.5 to 2.6 | |
| 1.2 s, and a block holds a link through the gaps between its pieces | 1.66 to 1.84 | 1.7; 2.5 | **4.1 to 4.5** |
| and no waiting for a block of 1.25 to 16 times the size (3 seeds) | | | **3.4** |
| and a block that is behind seeks no new sources (4 to 8 seeds) | 1.80 | 1.77; 2.5 | 2.27 |

What we learnt, in that order:

- **A limit on waiting is a cliff.** A late block that is not done by then waits for the whole of the next.
- **Waiting only while the first block has pieces ready is too little.** Behind a slow proposer no provider has a backlog, so small blocks slip
  into the gaps. A slow receiver's link is as fast as that proposer's, and never makes up for them. So each piece now holds the link
  for a multiple of what it takes of the grant. With multiples of 0, 1.5, 2.5 and 4, the worst large block took 1.97, 1.92, 1.84 and 1.77 s; at 4 a small one took 2.06.
- **We guessed that waiting 1.2 s costs 1.2 s.** It cost 2.5. The order holds on each link, and not on the receiver's whole downlink: a provider that has sent
  its share of the honest block goes on with the attacker's. So a block now waits only where the sum is bounded anyway.
- **A block that is behind must not move its lanes.** A new source has nothing of the first block for that peer, and so does not know to wait.

The price: a small block can now be held up by one of 16 times its size. A 250 kB block behind an attacker's 4 MB takes 1.6 s, where it took 0.7.

We did not build an order that the receiver dictates. It would hold on the whole downlink, but needs a message and a round trip.
