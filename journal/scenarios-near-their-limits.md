# Scenarios near their limits

Any change to the protocol changes every later draw. After the fixes that followed `1192605`, six checks on fixed seeds failed that had passed.
Four led to mends: [N-seed5](bugs/bug-N-seed5-seeds-that-had-arrived-go-again.md) and then its narrowing, [N-trace6](bugs/bug-N-trace6-a-refusal-after-a-burst.md), and a narrower fix of [M18](bugs/bug-M18-strangers-and-scarce-dials.md). Of the other two, one was mended later:

| scenario | what failed | other seeds that fail at `1192605`, and now | what was done |
|---|---|---|---|
| `links/slow-links-among-eight`, seed 6 | one pair took 2.64 s, and 2.55 are promised | 46 and 47 of 60 | The test was wrong: it passed only where N-audit9, which is open, happens not to show. Its seed is now an expected failure. In its place, `slow_links_among_eight_…` bounds the late pairs of sixty seeds by what `1192605` had, and holds every other check |
| `attacks/found-proofless-entries`, seed 1003 | one pair took 2.91 s, and 2.8 are promised | 0 and 0 of 28 | The test is right, and passes again. A part of [N-core4](bugs/bug-N-core4-a-healed-cut-stalls-new-blocks.md)'s fix had put off a question for a proof by a whole wait, if the one before was still unacknowledged |

No limit was changed.

Later fixes moved five more:

| check | what changed | what was done |
|---|---|---|
| seed 2000380 of the search | It passed at `1192605`, and now breaks P5c. Its proposer signs 6 s late in both, which is X5. The check saw that only once the block came half a second sooner, before the one client that counts gave up. It cannot be mended: the proposer has just restarted and could have signed that slot before, so it must hear the validator with 47%, whose first link comes after the 5 s | The search expects just that failure, and the seed is `known-issues/X5-a-restarted-proposer-waits-for-a-rich-peer` |
| `attacks/found-thin-entries` | Its expected failure no longer shows, nor on eleven other seeds | It must pass, with the same seed |
| `known-issues/N-trace4-outages-spoil-the-only-bursts` | It shows on about 15 seeds of 100 | It has the seed of `1192605` again |
| `known-issues/N-trace4-outages-spoil-all-the-bursts` | It shows on 3 seeds of 48, and no longer on its own | It has one of those |
| `known-issues/X5-a-block-that-never-leaves-among-four` | For a while it also broke P5c, for its next block. Of 200 other seeds, 24 break that at `1192605`, and 26 later. It is [T1](bugs/bug-T1-the-allowance-is-spent-too-soon.md): one of four lies, one lags or is down, and 4.5% of packets are lost | It has the same seed, and breaks only P2a again |
