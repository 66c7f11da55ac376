# Which bytes pass the cap

## The problem

Under `full-links` among 1,000, four of 200 proposers passed the cap in each run, by 0.03 to 0.5%. Among 400 one of 109 did, once by 8%.
One machine does not show it, since it takes hundreds of links at each node, and machines that are short of CPU.

| question | the smallest cluster that answers it |
|---|---|
| Does the credit go into debt, or are the extra bytes sent before the node has the call? | 500 validators on 100 machines of 4 cores, with a build that prints each credit after 6 s |

## The answer

The credit never went into debt. After 6 s the least balance of 150 was 16 kB, and the spare bytes were never below -1 kB.
Our guess had been that the transport runs up a debt once the allowance is spent. It sent about 5 kB unasked, so that was wrong.

The harness counted more upkeep than the credits had paid: 52 bytes more at the median, 10 kB at the 90th percentile, and 38 kB at most. Those bytes left after the client's call began, and before the network thread had it.
A loaded proposer uses every spare byte for upkeep, so 23 of 105 ended within 1% of the cap, and such a lead took one over it.

**The fix** ([M510](bugs/bug-M510-upkeep-before-the-call-passes-the-cap.md)): a credit also pays for the uncapped upkeep of the 250 to 500 ms before it, up to 60 kB at 1 MB.

| option | why not |
|---|---|
| pass the call's time from the handle | it misses the wait for the API's thread, which a starved host stops too |
| open the harness's window later | the operator's counters would still show it |
| more slack for every block | a calm proposer would lose the bytes too, and a restarted one its dials |

Among 1,000 on 250 machines, none of 200 proposers then passed the cap, and the most was 2.385 blocks (13035aff, one run). That run had a median of 0.99 s and 15% late pairs, on saturated machines and with no control.
So we ran 94841434 and 13035aff in turn among 400, on 100 other machines. Their p99s were 0.50 and 0.48 s, and 0.44 and 0.51 s. In the last, two nodes of one machine were up to 6.3 s late.

A longer stall, or a train in the lead, can still pass the cap. The one proposer at 2.59 times its block may have been such a case.

## A restarted proposer

It waits until its earlier credit must have ended. We tried [giving it a share at once](../bench/experiments/restart-share/README.md). A proposer on 60 Mbps dies during 4 MB, and is back 0.5 s after it began.
Each cell is the time until the last validator has the block, and the upload of the first 6 s in blocks (simulated, one seed).

| validators; dies after | the wait | a share of 0.5 | of 1.0 | a whole allowance |
|---|---|---|---|---|
| 8; 0.15 s | 8.1 s, 0.32 | 7.5 s, 0.86 | 3.9 s, 1.33 | 3.9 s, **2.40** |
| 8; 0.3 s | 7.7 s, 0.60 | 3.3 s, 1.11 | 3.2 s, 1.61 | 3.1 s, 2.00 |
| 8; 0.45 s | 7.5 s, 0.89 | 2.6 s, 1.39 | 2.6 s, 1.50 | 2.6 s, 1.50 |
| 32; 0.15 s | 8.4 s, 0.33 | 7.8 s, 0.86 | 3.6 s, 1.35 | 3.6 s, **2.65** |
| 32; 0.3 s | 8.0 s, 0.63 | 7.0 s, 1.15 | 3.4 s, 1.65 | 3.4 s, **2.70** |
| 32; 0.45 s | 7.5 s, 0.91 | 3.0 s, 1.42 | 3.0 s, 1.92 | 3.0 s, 1.93 |

A share of 1.0 halves the delay, and still misses the 2 s. It keeps the cap only if the earlier process sent under 1.3 blocks, and healthy blocks send 1.4 to 2.2.
So that process would have to note on its disk when it passes 1.3, and each restart when it takes the share. A restored or copied directory would have neither note.
Asking peers what they hold does not tell what was spent, since lost seeds cost as much.

The wait stays. It is itself a stated guarantee, and the brief's 2 s assume that the proposer finishes sending.

## After the 6 s

Up to 128 validators, the proposer already refuses an asker that other holders reach. Above that it cannot learn whom a third of the stake reaches, and an asker that it refused might have nobody else.
Making new askers wait would bound nothing, since a liar can wait too. We built nothing for that.
