# N-bounds9: three tables have grown

**How it showed.** By reading the invariants against those of `702784d`. Three fixes had each raised a bound, and changed its assertion.

| table | was | is | with the old bound |
|---|---|---|---|
| a lookup's claims | 64 | one for each link, in 16 lookups: 20 MB with 333 liars | false claims keep out the holders ([N-fetch6](bug-N-fetch6-false-claims-fill-a-lookup.md)) |
| dials under way | 96 | 96, and 400 for a search | dials to dead nodes fill the room, and a holder is not found in 12 s ([M2](bug-M2-a-root-at-one-node-is-not-found.md)) |
| peers' slots | 8 | one for each validator of an epoch that is held | eight liars make a fresh block expired ([W3](bug-W3-expired-on-a-few-peers-word.md)) |

**Fix.** None: each old bound brings back a worse bug, so none was tried. The invariants now hold each table to its new bound. That of peers' slots had had none.
For it to be true at every step, a word now goes with its validator's last epoch, and not at the next housekeeping.

**Tests.** `known_issue_n_bounds9_…` has each old assertion, and is expected to fail.
