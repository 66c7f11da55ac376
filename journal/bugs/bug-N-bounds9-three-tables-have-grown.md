# N-bounds9: three tables have grown

**How it showed.** By reading the invariants against those of `702784d`. Three fixes had each raised a bound, and changed its assertion.

| table | was | is | with the old bound |
|---|---|---|---|
| a lookup's claims | 64 | one for each link, in 16 lookups: 20 MB with 333 liars | false claims keep out the holders ([N-fetch6](bug-N-fetch6-false-claims-fill-a-lookup.md)) |
| dials under way | 96 | 96, and 400 for a search | dials to dead nodes fill the room, and a holder is not found in 12 s ([M2](bug-M2-a-root-at-one-node-is-not-found.md)) |
| peers' slots | 8 | one for each validator of an epoch that is held | eight liars make a fresh block expired ([W3](bug-W3-expired-on-a-few-peers-word.md)) |

**Fix.** None: each old bound brings back a worse bug. The attempts are below. The invariants now hold each table to its new bound. That of peers' slots had had none.
For it to be true at every step, a word now goes with its validator's last epoch, and not at the next housekeeping.

**Tests.** `known_issue_n_bounds9_…` has each old assertion, and is expected to fail.

**Tried** (scripted). Each made its table's old assertion hold, and none was kept.

- **64 claims.** With no more room, the block comes in neither test of `false_claims_that_…`. With the claim to drop drawn by lot it comes where they seem rare, but not where they fall short, and the only claim to a chunk can be lost.
- **Eight slots,** those of the richest peers, and of them the newest. Thirteen other tests of Sync and readiness failed: the node no longer learns that it is behind, or loses its turn. It must hear that over a third of the stake is ahead, and count nobody twice.
  Among 1,000 equals that is 334 names, and eight can all be liars.
- **96 dials,** shared by the search and the overlay. Of the tests of links and recovery only that of the search's own room failed, but in the others a dial takes no time. One to a dead node holds its place for 2 s, so in 12 s there is room for 576.
  Among 1,000 with 30% down and no liars that was enough: ten slow askers each had an unannounced megabyte within 9.5 s (simulated, one seed). It leaves the overlay no dials while a search runs, and has no room for liars that never answer one.
  With a third of those, 506 of 800 strangers take 2 s each, and the rest about 0.6 s: 12.4 s in 96 places, before the fetch (by arithmetic; not run). So this bound is not shown to be needed against crashes alone.
