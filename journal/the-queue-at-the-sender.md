# The queue at the sender

**The problem.** A set that was short of CPU lost up to half of its goodput, dropped pieces that it had acknowledged, and stayed late long after the shortage. Accepted blocks could fail to come at all, and a node that had been starved needed 4 to 6 s to catch up.

All real figures are of nodes on loopback with the delays of five continents, on a virtual machine whose other cores ran compilers and simulations. What three cores carried varied from 14 to 24 MB/s, even within a run. So single figures differ by a third.

## Where the time went

Each node wrote its state four times a second. This is the mean of sixteen nodes on three cores, offered 48 MB/s.

| | before | with windows |
|---|--:|--:|
| a packet's wait in the socket, at its worst | 320 ms | 140 ms |
| blocks of which over a quarter is in, and not all | 40 | 26 |
| pieces dropped unchecked, a node | 1,221 | 33 |
| wire bytes for each byte delivered | 1.20 | 1.11 |

At a node that was stopped 93% of the time, packets waited for 2 s. Three things followed from measuring only the link:

1. **Grants and windows allowed seconds of work in the socket.** No deadline orders that queue, no Stop reaches it, and messages wait behind it.
2. **The backlog was the missing bytes over the link's rate,** and no claim was below 40 Mbps. Behind fast links the backlog was thus near zero, and nothing was refused.
3. **The lag outlived the shortage.** It added 3 s to each timer of a block that lacked a few chunks, while providers retired that block.

**The roofline.** An overload cannot deliver more than the cores carry, and the least wire cost is 1.11. A starved node that is 90 MB behind reads about 80 MB/s afterwards, so it needs 1.1 s, plus a round trip to lift its windows.

## The design

- **[The room](../crates/live/src/capacity/socket.rs).** While the cores are full and packets wait for over 60 ms, the node limits what may wait. The measured wait steers that limit. A node that reads over half of its link's rate sets none, since the queue may be the link's.
- **[The windows](../crates/live/src/links/cpu_windows.rs).** The room is divided among the senders, and a provider has four shares. The rest stays in the senders' feeds, which go oldest first.
- **The backlog** on full cores is what is missing over the rate at which blocks have gained. Over 1 s of it, the node claims what it carries, down to 1 Mbps. The rule for refusals is unchanged.
- **The lag ends with the shortage.** The oldest blocks that gain nothing then ask for their deficits at once, and by name after 0.6 s, fifteen at a time.

All of it binds only where a driver reports its load. Three scenarios without `node.cpu`, one of them an overload of links, gave the same history byte for byte.

## Results

| real | 2fc3de4f | now |
|---|--:|--:|
| twice what three cores carry: goodput, as a share of the best 3 s of two runs | 0.43 | 0.90, 0.75, 1.02, 0.92 |
| the same in the first of each two runs, at 1.7 to 2.3 times | 0.71 | 0.58, 0.85, 0.70, 0.80 |
| datagrams dropped unchecked | 10% | 0.0, 0.1, 0.1, 0.0% |
| 13 MB/s, and 5 s on one core of four: seconds until the p99 is within 2 s | never | 2, 4, 3, 2 |
| 20 MB/s, and one node of twelve stopped 93% of the time: seconds to catch up | 4.6 | 2.3, 2.5 |

All but the last row are of builds whose providers still kept blocks, as described below. The release ran once. The later builds also had the budget for repair and the longer ticks.

A refusal ends 1 to 2 s after the shortage, when the backlog is under 2 s again.

### What each part gains by itself

Simulated, on one seed, each time with one part switched off. This build had no budget for repair. The scenarios are those of `crates/lab/tests/sim/short_cpu.rs`, but the starved node has twice the cores.

| | shortage at all: p99 of the blocks from 3 s after it | a third of the cores that are needed: pairs never delivered | starved node: seconds to catch up |
|---|--:|--:|--:|
| none of the parts | never | 2.2% | 6.4 |
| all, and providers keep blocks | 0.5 s | 0.16% | 1.9 |
| no windows | 3.7 s | 0.29% | 2.2, and 530 pieces dropped |
| no backlog by the cores | never | 35% | 1.9 |
| the lag does not end | 0.5 s | 0.16% | 4.0 |
| providers keep nothing | 0.5 s | 0.16% | 1.9 |
| messages are declined as before | 0.5 s | 0.16% | 1.8 |

The last two gain nothing here. Each of the other rows but the first has providers that keep blocks.
With the budget for repair too, the second scenario delivers every pair within 10.1 s.

## What failed

| idea | result |
|---|---|
| Shorten the life of Window, and use that | It also protects small buffers, and earlier releases keep it for 60 s. A new message leaves both alone. |
| Read the wait from the link's meter | That meter forgets all that a stall of 125 ms has held up. A deeply starved node so saw no queue, and gave no windows. |
| One floor for all windows | With 16 packets, real goodput was 13 MB/s, and with 48 it was 17, in one run each. But at 0.7 MB/s, simulated, only a floor of 16 kept the queue short. The floor now follows the room. |
| Fetch by name as soon as the CPU returns | The providers had yet to resume. A fifth of the bytes came twice, and holders dropped the requests beyond their sixteenth. |
| Equal shares for all senders | Simulated goodput was the same, with 1.19 wire bytes for each byte and not 1.17. The larger share is kept for a weak reason. |
| Providers keep a block for up to 30 s while a starved peer has yet to say Stop, and so still answer its Extra | The starved node caught up in 1.5, 1.9, 2.1 and 1.5 s. But beside one that never caught up, at 40 blocks a second, the load of the seven others doubled in 15 s, since each tick visits every live block. On busier cores they fell behind and refused blocks. [The patch](../bench/experiments/short-cpu/providers-keep-blocks.patch) is worth another try once idle blocks cost a tick nothing. |
| Answer an Extra for a retired block | Not built. Its provider no longer knows what it has sent. The receiver asks by name after 0.6 s instead. |

## What remains

- **Real goodput over 5 s missed 0.8 of the best in three runs of eight.** Simulated, it is 0.96. The cores stay full, but the seeds and copies of newly accepted blocks pass the relays of old ones on other links.
  In one run it was 10 to 14 MB/s while blocks were accepted, and 20 to 31 once they had stopped. No rule counts the blocks that a node has begun.
- **At 2.5 to 3 times what the cores carry, the p99 has reached 14 s.** A node reports its own missing bytes, and the slowest provider of a lane is further behind than that.
- **A node with a twentieth of the CPU that it needs** reads its first flight for 4 s, and takes its headers for stale. It catches up in 3 s, simulated, with an estimate of its link that has fallen to a twentieth.
- A block whose proposer has spent its allowance during the shortage still waits 6 s.
- A crowded host that shares its downlink with a flow which keeps a long queue there gives small windows for no gain. That was not measured.
- Senders of 0.2.0 skip the message, and fill the socket as before.
