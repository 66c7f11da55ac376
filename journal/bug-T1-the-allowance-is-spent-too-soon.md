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
| A short block risked 1.2 times its need before any news, and after losing that was silent for seconds | 1.08 times the need is kept back, acknowledgements go on freeing seeds, and a block that begins beside a losing one risks only the margin |

**Tests.** `few/one-of-4-loses-on-equal-links`, `few/one-of-4-loses-beside-a-slow-entry`, `few/one-of-4-lags-and-one-replays`, `few/one-of-4-away-and-one-lying` and
`links/high-estimate-and-two-blocks`. Each broke a promise before.

**Cost.** On 6 paired seeds of 2 blocks the p99 moved by 0 ms in `scaled-storm` and `lost-seeds`, +6 ± 71 in `one-of-7-loses`, −28 ± 58 in `one-of-4-withholds`, and
+8 ± 18 with 2 MB among 16 on links of 100 to 500 Mbps (simulated).

**What is left.** A laggard and a liar of four broke 11 of 20 seeds, and now 2. One receiver of three is honest, and the liar can say all that it says, so a proposer is safe only
if it gives both k chunks. That is 2.18 times the block, of an allowance of 2.27, and the laggard's first round trip or a few losses can take the difference.

**What failed.** Remembering a laggard from block to block: its strike lapses in 4 s, before the next. Keeping back 1.08 times the need was not enough alone for two blocks at once: the second took 6.3 s.
