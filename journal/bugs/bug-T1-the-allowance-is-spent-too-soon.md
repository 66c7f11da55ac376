# T1: the allowance is spent before the block is out

**How it showed.** One liar of four that said its seeds were lost made blocks take up to 32 s on real processes. Simulated, a laggard and a liar
took 6.5 s, two entries alone 6.2 s, and an estimate that was far too high 4.2 s.

| cause | fix |
|---|---|
| A liar's claimed losses counted against the uplink, so they stopped everybody's seeds, and it took each new margin | Losses beyond the median entry's are that entry's own. They count four times against it, and not against the uplink |
| An honest entry that offered no uplink, being the next proposer, cost 10^17 ms | It is priced at half the pace |
| Askers waited for as long as any seed went | They wait for 6.2 s at most |
| A laggard took a whole margin before it refused | With one lane, an entry reports its first seed at once, and one that does not is paused |
| Of two entries, the liar could keep the other's seeds unconfirmed, and so at a trickle | After 0.6 s each may have k chunks |
| A fast proposer gave a laggard, in one round trip, what the other two could not spare | Of three entries, one that has not reported gets half of what the allowance has beyond twice the need, or what a slow proposer would give it |
| One of two that had never reported could have its k chunks first | It waits until the other has them |
| A short block risked 1.2 times its need before any news, and after losing that was silent for seconds | 1.08 times the need is kept back, acknowledgements go on freeing seeds, and a block that begins beside a losing one risks only the margin |

**Tests.** `few/one-of-4-loses-on-equal-links`, `few/one-of-4-loses-beside-a-slow-entry`, `few/one-of-4-lags-and-one-replays`, `few/one-of-4-away-and-one-lying` and
`links/high-estimate-and-two-blocks`; for the laggard's round trip, `few/one-of-4-lags-and-one-replays-on-fast-links` and `few/one-of-4-lags-and-one-floods`. Each broke a promise before.
On 20 fresh seeds the last two broke one in 2 and 8 runs before those two fixes, and in none after.
The case of the high estimate still passes 2 s on 2 fresh seeds of 20, with up to 2.43 s, which has not been traced: `known-issues/T7-a-proposers-estimate-is-thirty-times-wrong`.

**Cost.** On 6 paired seeds of 2 blocks the p99 moved by 0 ms in `scaled-storm` and `lost-seeds`, +6 ± 71 in `one-of-7-loses`, −28 ± 58 in `one-of-4-withholds`, and
+8 ± 18 with 2 MB among 16 on links of 100 to 500 Mbps (simulated). Four honest validators on 100 Mbps, with the world's delays, wait for first reports: a block of 2 MB took 0.45 s, from 0.39.

**What is left.** With a laggard, one receiver of three is honest. The liar can say all that it says, since each holds only its own seeds if the liar copies none. So a proposer is safe only
if it gives both k chunks. That is 2.18 times the block, and 2.18 / (1 − p) if a share p is lost. The allowance is 2.27 times a block of 2 MB, and 2.21 times one of 1.2 MB, which leaves room for about 4% and 1.5%.
From 10% on no protocol with this code could keep both the cap of 2.4 and the deadline. In between, the room is what the cap reserves for overhead. A block has what is unused of that, but only as it accrues: 4% of 2 MB in 2.8 s. Lending it sooner was not tried, since it pays for acknowledgements and receipts.
With 5% and such a liar, 23 blocks of 40 were late, before and after: `known-issues/T1-a-laggard-a-liar-and-loss-among-four`.

**What failed.** Sending each of the two entries its own proofs, since a traced honest one had k chunks and could not check 90 of them: 13 blocks of 40 were late, against 14. Remembering a laggard from block to block: its strike lapses in 4 s, before the next. Keeping back 1.08 times the need was not enough alone for two blocks at once: the second took 6.3 s.
