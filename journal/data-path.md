# The data path

**The problem.** Validators of fast chains have 1 to 25 Gbps. A node of 02005d91 moved 0.7 Gbit/s however many cores it had.
The goal was 5 Gbit/s at 5 CPU-ms a MB. **It is not met:** see [the results](#results). [Runs and lent connections](runs-and-lent-connections.md) came next, and replaced the threads that are described here.

**The measure** is `bench/throughput/run.py`: four validators on loopback, 16 MB blocks, two on their way at once, data in memory, default settings.
The figures below come from the script that it was ported from, which has the same workload. Earlier trials on 02005d91 proposed the running sums, batch hashing, the window and even fragments.

## The roofline

Each part by itself, on one core of an Intel Xeon with GFNI and AVX-512, as those trials measured it. A node sends and receives 0.75 times each published byte, and 12% more for headers and proofs.

| part | ms a MB | for each published MB and node |
|---|--:|--:|
| quinn with AES-GCM, sent and received, 44 packets a call | 1.1 to 1.6 | 0.9 to 1.3 |
| hashing, 16 chunks at once (1.8 one by one) | 0.2 | 0.2 |
| encoding, or rebuilding | 0.7 to 1.0 | 0.9 |
| HTTP and saving to memory (measured in the node, on the EPYC below) | | 1.1 |
| the sum, with no protocol | | 3.1 to 3.5 |

The rate has a second bound. With two blocks on their way, 5 Gbit/s leaves each 51 ms from the start of its upload to the end of its download.

The quiet machines that could be had were 32-core EPYC virtual machines with AVX2 only. There coding takes 2.6 ms a MB, so the same sum is over 5.
Upload, encoding, rebuilding and download take 60 to 70 ms there, so that machine could not show 5 Gbit/s even if chunks travelled in no time.

## What each change gains

On the EPYC, 20 blocks, three rounds of all rows in turn. The host took cores away during the first round, so the CPU time is the better guide.
Each row is the new code with one change turned on by a switch, and the median is in front.

| | Gbit/s | CPU-ms a MB | against no change |
|---|--:|--:|--:|
| 02005d91 | 0.52 (0.31 to 0.71) | 16.2 (15.9 to 16.7) | |
| the new code, with none of the changes below | 0.48 (0.38 to 0.49) | 17.9 (17.1 to 17.9) | |
| seeding 1.1 k chunks, and not 2 k | 0.66 (0.50 to 0.78) | 12.5 (11.3 to 12.8) | -30% |
| running sums in the seeder | 0.80 (0.50 to 0.81) | 13.6 (13.5 to 14.8) | -24% |
| a window on each link | 0.75 (0.48 to 0.78) | 14.0 (13.7 to 15.6) | -22% |
| hashing in batches | 0.45 (0.41 to 0.48) | 16.0 (15.8 to 17.2) | -10% |
| the burst | 0.48 (0.37 to 0.49) | 16.6 (16.4 to 17.6) | -7%, within the noise |
| threads for packets | 0.46 (0.43 to 0.49) | 17.8 (17.8 to 18.9) | none |
| all | 1.15 (1.09 to 1.25) | 9.6 (9.5 to 9.6) | -47% |

Threads gain nothing by themselves, since a proposer that sends 2 k chunks is too near its cap to use them. With the rest they took 1.15 Gbit/s to 1.43, and 9.0 CPU-ms to 9.4, in one run of each.
Saving less, even fragments and aligned bursts had no switch, and are in every row but the first.

## The design

**Threads.** Three ways were weighed.

- *A socket and a thread for each group of peers.* Handshakes, twins, allowances and the proposer's cap all span connections, and would each have needed messages between threads. It was not built.
- *Fork and join over connections,* which is `transport/shards.rs`. All else in the transport stays on one thread, and sees the same order of events.
- *A pipeline,* which is `driver/pipeline.rs`. The transport sends the last turn's packets and receives the next turn's while the protocol works. The protocol is unchanged, so the simulator still runs it.

The node has the last two, and uses neither for a turn of a few hundred packets. So a node at 500 Mbps, or on one core, works as before.
Without shards the pipeline gave 1.36 Gbit/s, and with them 1.43.

A pipelined turn hears of the transport's overhead one turn late. That could break the proposer's cap on a narrow path, where fragments add up to an eighth.
So a node pipelines only while each of its blocks has spent under eight ninths of its allowance.

The first helpers were one rayon pool. Each job woke further threads that found nothing, and scheduling took 5.5% of all samples beside 20% of work.
A pool of one thread for each helper, with longer turns, took the helpers from 3.0 to 2.6 ms a MB.

**The window** is what the grant keeps on the path, and 2,048 packets more. Overflows of the socket fell from thousands to about 100 by itself, and to none with the other changes.
With 1,280 packets and turns of 1,024 the rate was 10% lower. The window is fixed: a receiver with many fast senders, or with the kernel's default buffer, can still overflow.

**The burst.** Paced trains of 3 Gbps for each helper cost 83 MB at each start. One burst of 3.6 MB after the fastest paced train costs a probe just that.
In the model of a link it finds 0.4 to 1.0 of 1, 10 and 25 Gbps, and a link that has not been full is offered twice its estimate. A third that claimed every packet raised the first version 3.7 times, so no path now counts for more than the median.
On loopback it finds 1 to 5 Gbps, which is what the nodes' threads carry. Declaring 25 Gbps gained 7% more. A policer's own burst will deceive it, until real traffic corrects that.

**Saving.** One lane carries all 2 k chunks, and kept them: 2.12 times the block. It now keeps 1.2 k, which is 1.27.
The first version kept that at any size, and one zeroed page then lost a lone validator's small block. So at least 192 parity chunks are kept, and a lone validator keeps all.
With two, three and four lanes a node still saves 1.59, 1.41 and 1.33. Keeping only the first k there was tried. A node then saves less of a block that has no verdict, and refills twice as much, and a dozen tests of those rules failed. [A second try](stages-of-a-block.md#saving-13-times-the-block) worked.

## What did not help

| tried | result |
|---|---|
| eight coding threads, not four | 7 ms less in coding, 0.35 CPU-ms more, and the same rate |
| feeds with bursts of 44 and sleeps of 0.3 ms | within the noise |
| a buffer of 1 MB for HTTP | within the noise |

Not built: encoding during the upload. Every parity chunk depends on the whole block, so only the hashes of the original chunks could be done early. That is about 2 ms of 150. [This was wrong](stages-of-a-block.md#what-each-change-gains-by-itself), and it was built later.
The simulator still charges only for checking pieces, and not for each packet or signature.

## Results

On a quiet EPYC with 40 blocks, one run of each: 02005d91 moved 0.66 Gbit/s at 15.9 CPU-ms a MB, and the new code 1.43 at 8.2.
That build had a fixed limit of 1.1 k on seeds, in place of the quotas that came later. A real disk, other block sizes and one core were not measured.

**What bounds it now.** A block takes about 150 ms on the EPYC: upload 13, encoding 20, travel 80, rebuilding 30, download 9.
Travel is bound by the protocol's thread, which still decides for each packet, at about 1.5 µs. Its profile is flat, and the scheduler is the largest part.
The next step is for links, feeds and the scheduler to take a group of 32 chunks as one unit. After that, the stages of a block must overlap, as they do in a stream.
