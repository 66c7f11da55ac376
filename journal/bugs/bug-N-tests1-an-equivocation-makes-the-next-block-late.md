# N-tests1: an equivocation makes the next honest block late

**How it showed.** Among 100, one proposer signed two blocks of 4 MB, 1.5 s apart. The honest 2 MB of the next slot then took 3.1 to 4.0 s on three seeds of three, where 2.8 are promised. `702784d` did no better.

**The cause.** A contested block goes behind a live one at each sender, but a sender that has nothing of the live one for a peer fills the gap with it. A receiver on 13 Mbps got as much of the second root as of the honest block,
for three seconds. Reserve exists for just that, but a receiver sends it only if it has uncontested blocks of two slots. So an equivocator's blocks have more of the downlink than an honest proposer's would.

**Tried, and undone.** A live block also reserved the downlink while a contested one was still coming in. The seed that showed it then took 2.30 s, where it took 3.52, and 20 fresh seeds took 2.0 to 2.4.
Among 250, in `attacks/timed-equivocation`, 3.13 s became 2.39.

But that starved a contested block. A second reader let a quarter of 16 sign two blocks of 2 MB, and then publish 8 MB as early as they could in each of the next three slots.
Each of those reserved the links of 12.5 Mbps, while clients waited for the contested block. So a second version reserved only against a contested block that was under 6 s old.

| seeds 1 to 4 | P2c broken | the last client, in s |
|---|---|---|
| with no mend | 0 | 11.5 to 14.9 |
| the first version | 4 | 17.7 to 19.8 |
| the second | 0 | 12.9 to 17.3 |

The checker allows more than 12 s there, for the other blocks that the client waits for. On two more seeds the second version took 18.3 and 16.6 s, where it was 14.1 and 13.9.
Liars that equivocate again would renew the 6 s, which was not measured. It also left the second honest block after an equivocation as late as before, and a limit of 4 s lost the gain altogether in slots of 4.1 s.
A block that a chain waits for is worth more than a second of a live one, so neither version is kept. Not tried: reserving only for a block that is small enough to be on time.

In slots of 2 s that are full of 2 MB, two contested blocks of 4 MB break P2c on 1 seed of 4, with or without the mend. Honest blocks take up to 7.8 s there.

**Tests,** expected to fail, in `scenarios/known-issues`: `T6-an-equivocation-just-before`, `N-tests1-the-second-block-after-an-equivocation` and `N-tests1-an-equivocation-in-full-slots`.
