# Judging every answer

The random histories passed 99 times of 101 on `2e02cc78`, which had 130 bugs. They never asked for a slot's list, an old stream or a gathered certificate. They had seven nodes at most, and CI played them with wide excuses.
A tester's own checker asked those questions. Its rules for them are now in [histories/answers.py](../histories/answers.py). Times, upload and a second implementation of signatures remain with the audit and the conformance suite.

## What they find

Seeds 100 to 111 were each played once, with `--strict --also aggregates,misses,races,spares,echoes,outages --without floods,big`. They were the first seeds tried. The extras are the kinds of fault behind the known bugs, but no seed was chosen for a bug.

| histories of 12 with this failure | `2e02cc78` | `9937ea74` |
|---|--:|--:|
| a list lacks a certified block | 5 | 0 |
| a certified block's header or certificate is called missing | 5 | 0 |
| an older header hides a certified one | 4 | 1 |
| a reader is told that a certified block was abandoned | 3 | 0 |
| a supply ends early | 0 | 1 |

The history among 140 validators showed the first, second and fourth of these on `2e02cc78` in its first run, in 23 answers. It passes on `9937ea74`.
These runs showed none of the release's losses, second signatures or early readiness.

On the newer code the checker found two bugs, both with named proposers and both in seeds that CI had long passed:

- **W114:** a node that missed a slot's name denied its header, or gave an older one.
- **W126:** a restored node does the same after validators with over a third of the stake have lost their disks. It is open, and is the only label that CI allows.

The early supply, in seed 106, was not traced. Its node was cut off with one peer, and the two were a quorum that the chain had left behind, which the guarantees exclude.

[test_forgeries.py](../histories/test_forgeries.py) changes one line of a true record for each new check, and for most older ones. The true record must pass and the forged one fail.

## Excuses

| excuse | before | now |
|---|---|---|
| a second signature with no witness left, or by a cut-off twin | only counted | fails, unless the key is its set's only validator |
| an equivocation or a false stream | after any lost disk | only at that slot, or of that proposer |
| an unsound certificate | labelled at any node that lacked the set | only if a third of the stake at most could have told it; CI fails on it |
| a drained block that is lost | after any lost disk or twin | once over a third of the stake is lost |
| a handover | one chunk passed | k chunks |
| *expired* | under any wrong clock | the node's own, or those of over a third |
| an unsaved verdict | for good after a pause | until 5 s after it |
| `--untimed` | 13 kinds, with hangs and failed starts | 2 kinds, and late saves and events |

One excuse is new, for a check that CI had left out whole: a follower may call an expired slot's block missing while its upstreams lag.
[The README](../histories/README.md#what-is-excused) lists all that remain.

## Load

With the machine's disk stalled and three cores shared among a dozen histories, supplies and publishes queued for over 15 s, which counts as a hang. So CI keeps the histories' disks in memory if it can. They have no power cuts, so no check needs a real sync.
The 140 processes pass on three shared cores, and missed their 25 s when about 60 other nodes ran there too. So CI starts them after most other tests of real nodes.
