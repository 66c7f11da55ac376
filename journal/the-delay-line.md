# Delay on kernel links

## The problem

[The comparison with other systems](peers.md) had no delay, because this kernel has no netem. Swell's nodes could add their own,
after the receiver's cap, but no other program could. Without delay, asking for each piece is free and so is TCP's recovery from loss.

## Options

| | |
|---|---|
| NFQUEUE | copies nothing, but this kernel's nftables has no `queue`, so it needs iptables too. Not built |
| TUN | gives no time of arrival, so a reader that is behind cannot know it. Not built |
| **A packet socket on a veth** | the kernel stamps each frame, and the hub's rules for loss and cuts stay as they were |

The line is part of the links that `swell testnet --links kernel` and `swell lend-links` share. A node on kernel links now always has its production socket alone.

## Is it accurate, and is it the limit?

Real, on a quiet machine with 32 cores, from `bench/peers/run check-links`: full-blocks' 64 hosts, of which 60 send in a ring at a share of their caps.
The other four send only probes, whose error is measured at the receiving socket and not by the line. A block needs about 6.5 Gbps.

| load | Gbps without the line | with it | probes' error, ms: p50, p99, most | the line's own p99 | dropped | machine's CPU without | with |
|---|--:|--:|---|--:|--:|--:|--:|
| idle | | | 0.29, 0.58, 0.69 | 0.6 | 0 | 0% | 1% |
| UDP, 50% | 6.97 | 6.97 | 0.32, 0.72, 1.61 | 0.9 | 0 | 11% | 33% |
| TCP, 50% | 7.21 | 7.21 | 0.35, 1.06, 2.73 | 1.2 | 0 | 24% | 62% |
| UDP, 95% | 13.2 | 12.4 | 0.44, 3.21, 10.8 | 5.3 | 0 | 22% | 81% |
| TCP, 95% | 10.8 | 8.3 | 0.52, 5.11, 18.0 | 28.8 | 0 | 84% | 97% |

No probe was early. At the rate that a block needs, the line costs nothing in throughput and about a millisecond in delay. At twice that it is a limit.
It is not cheap: a fifth to two fifths of the machine. Most of its threads' time goes to the kernel's timers and wake-ups, which are dear in a virtual machine.
With the coding on top, 64 hosts saturated the machine under both Swell (p99 2.11 s, against 1.80 with 32 hosts) and commonware. So the comparison uses 32.

## What went wrong

- **The first line collapsed and reported nothing.** On a freshly started machine it passed 1 Gbps of 7, with no drops and a p99 of 1 ms. It allocated for each packet, 32 threads waited for one
  lock to grow their heaps, and a line read until its socket was empty, which then never came. Packets that were never passed on were never counted late.
  Now buffers are made beforehand, and reading and passing on take turns. Only the check from outside showed this.
- **A thread for each core** spent half of a small run's CPU on waking, and one for each 100 Mbps fell 20 to 100 ms behind commonware's all-to-all. There is now one for each 30 Mbps, up to the cores.
- **Lateness alone misleads.** When many hosts send to one, a line is behind with packets that would only have waited in the receiver's queue. It reports both the plain lateness and that after
  the packet's turn in the queue, and falls behind on the second. A line that is late does act as some more queue, which favours a sender of bursts.
- Swell's warm-up, in which nodes measure their links, put the line 40 ms behind at p99; its blocks, 2 ms. The warm-up is now left out of the report, though the nodes' first estimates pass through it.
