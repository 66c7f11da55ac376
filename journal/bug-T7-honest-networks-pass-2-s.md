# T7: honest networks pass 2 s

**Mended.** A proposer whose estimate was a seventh of its uplink took 2.6 s for 0.9 MB. It now opens at [a rate that meets the deadline](bug-T6-liars-slow-the-proposer.md), and
`links/low-estimate-and-few-paths` holds. The signing guard now syncs once, where it synced twice.

**Tried, and not mended: the fastest 30% die at the publish.** The proposer, on the slowest link, sent 1.65 times the block in seeds before everybody had it, and each slow receiver changed 3 to 7 providers.
On 8 seeds of 3 blocks (simulated), none of these was enough:

| tuning | mean of the worst blocks | worst | seeds over 2 s at p99 |
|---|---|---|---|
| as it is | 1.96 | 2.24 | 2 |
| `fetcher.grace_ms=50` | 1.91 | 2.26 | 1 |
| `fetcher.scarce_grace_ms=50` | 1.95 | 2.28 | 2 |
| `fetcher.probe_after_ms=10` | 1.95 | 2.19 | 2 |
| `overlay.contacts=3` | 1.94 | 2.26 | 2 |
| `seeder.monitor_ms=400` | 1.94 | 2.26 | 1 |

**Not tried.** A receiver that underrates its downlink fifteenfold (3.7 s), shared uplinks, blocks over 46 MB, and `brief-storm` on real processes, which needs a quiet machine.

A second reader added small scenarios for shared uplinks (2.05 to 2.64 s on 5 seeds) and a block of 64 MB (2.05 to 2.14 s on 3), and tried no fix. With syncs of 0.3 s a proposer's block now takes 1.96 s, and with 0.5 s, 2.17 (simulated).
