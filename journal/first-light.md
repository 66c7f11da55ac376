# First light

Commit `de26f9a` is the first that took a published block to every validator on
real processes. Later versions are measured against it, in [performance.md](../docs/performance.md).

Its first run, **real**, on a host that was saturated by other work
(`swell testnet scenarios/brief.toml --blocks 4`): p50 1.925 s, p99 2.091 s, no pair undelivered, the
proposer's upload at most 1.30 times the block.

**Simulated** (`swell sim scenarios/NAME.toml --blocks 8`), in seconds:

| | p50 | p99 |
|---|--:|--:|
| brief | 1.88 | 1.90 |
| brief-storm | 1.98 | 2.07 |
| scaled | 1.34 | 1.56 |
| scaled-storm | 1.58 | 1.68 |
| full-blocks | 1.58 | 1.71 |

It had no defence against entries that withhold, and could not start 1,000 processes on a busy host.
