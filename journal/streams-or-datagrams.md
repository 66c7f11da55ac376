# Streams or datagrams

## The problem

QUIC already finds losses and repairs them. A stream for each piece would use that with no blocking
between pieces, and spare us our own acknowledgements. Datagrams leave recovery to us. We built
datagrams first, and then the other side, to see whether they had been worth it.

## The variant

Every packet with a piece goes on its own unidirectional stream. To be fair to it:

- The protocol resends no piece, and no longer reports gaps at once. It still acknowledges every
  250 ms, since grants and delays ride on that. Control messages stay on datagrams.
- QUIC's timers run. It reports a gap at once, and otherwise every 48 packets or after the delay below.
- 512 streams may be open, and they leave whole and in order. The MTU is 1,492, so that no packet has
  room to start a second piece, and one loss stalls one piece.
- There is no congestion window, as with datagrams: grants set the rate. What QUIC resends is
  charged to the uplink, and is not taken for a sample of queueing.

We tried least acknowledgement delays of 25, 100, 250 and 800 ms and both MTUs, on a host too busy
to rank their times, and kept 100 ms. A quiet sweep might find a slightly better setting.

## Results

Real processes on emulated links, `d66b44b`. Each cell has seeds 0, 1 and 2, or their range. Both
sides ran at the same time, so they met the same host. It was **saturated** at some moment in most
runs: compare the sides, and do not quote the times. Runs have 3 blocks. *Uneven* has four, of 2,
0.1, 0.67 and 2 MB, the last two overlapping.

| | | p50 | p99 | upload, B | CPU, ms a block |
|---|---|---|---|---|---|
| `brief` | datagrams | 1.96 1.91 1.90 | 2.19 2.08 2.16 | 1.12 | 112-119 |
| | streams | 1.98 1.94 1.94 | 2.22 2.03 2.10 | 1.14 | 152-157 |
| `brief-storm` | datagrams | 2.01 2.01 1.96 | 2.27 2.14 2.16 | 1.20 | 123-137 |
| | streams | 2.06 2.05 2.02 | 2.24 2.12 2.12 | 1.23 | 161-175 |
| 28 on mixed links, calm | datagrams | 1.59 1.56 1.51 | 1.72 1.68 1.66 | 1.20-1.28 | 89-94 |
| | streams | 1.63 1.56 1.56 | 1.74 1.72 1.84 | 1.33-1.56 | 128-138 |
| 64 on mixed links, storm | datagrams | 1.50 1.45 1.57 | 1.75 1.79 1.69 | 1.29-1.35 | 108-112 |
| | streams | 1.60 1.52 1.62 | 1.82 1.81 1.75 | 1.42-1.57 | 147-159 |
| 28, uneven, storm | datagrams | 0.70 0.68 0.69 | 1.94 1.94 1.96 | | 68-74 |
| | streams | 0.78 0.73 0.68 | 2.33 2.56 2.04 | | 92-104 |

    bench/experiments/variants/compare testnet brief-storm,mixed-64-2-storm - STREAMS=100,MTU=1492 \
        --blocks 3 --seeds 0,1,2 --jobs 4

## Why datagrams

- **Streams cost 28-55% more CPU**, in every run, and CPU is what bounds a large testnet.
- **They cost 1-3% more bytes and 20-50 ms at the median** on equal links.
- **They do worst where a downlink overflows**, under a fast proposer or overlapping blocks: 8-22%
  more upload on mixed links, and 0.1-0.6 s at p99 in the uneven runs. Our reading is that QUIC
  resends at once, outside the grant, into the queue that dropped the packet, and goes on after the
  receiver has said stop. With datagrams a lost piece waits its turn, goes to another entry, or is
  forgotten. A window tied to the grant, and resetting streams on stop, might close part of that
  gap; we did not build them.

In `brief` and `brief-storm` the pooled p99 favours streams in five runs of six, by 20-60 ms. That
p99 is the tail of each run's first block, which was slow on both sides. The third block's favours
datagrams in five runs, by 30-70 ms, and ties in the other.

Streams do win at one thing. They repair a long chunk packet by packet, where a split datagram is
lost whole: see [chunk-size-and-bursts.md](chunk-size-and-bursts.md).
