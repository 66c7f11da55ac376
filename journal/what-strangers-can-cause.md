# What strangers can cause

A reading of the code gave these leads. None had been shown on real processes.

| lead | verdict |
|---|---|
| a relay replays tips | held: [W460](bugs/bug-W460-replayed-tips-count-as-fresh.md) |
| one host spends a sentry's checks | held by the code: [C462](bugs/bug-C462-one-host-spends-a-sentrys-checks.md) |
| a child has sets written again; each message of tips runs the whole decision | held: [C461](bugs/bug-C461-a-child-has-sets-written-again.md) |
| a request for bulletins makes the author walk all retained headers | it does, once a second and however many ask. A head must cover the whole list, so the walk stays. It no longer runs at each tick when a head has too many notes |
| a subscription costs a pass over all followers for each seat and stripe | held. It now visits only the 64 children at most that have seats, and those whose offers change. A child's first request for advice makes one pass |
| each message to a follower searches all followers | held. There is an index now |
| each accepted address record probes over all links | a follower's no longer does. The book is still copied twice a second at most, and strangers' part of it is bounded |
| the dials to validators are never forgotten | held. They go with the validator's last set |
| the scheduler's second look has no end | no run has shown one. A counter now ends it |
| a follower indexes its sources by numbers that may have gone | does not hold: the list never shrinks, and each input's number is checked first. `no_order_of_sources_…` plays random orders, with overflow checks |
| no fuzzer aims at the polls of `explain --network` | `whatever_peers_answer_…` does now, and found nothing |
| a linked peer sends junk through a sentry | holds, and stays. A sentry has no keys, so it cannot tell junk from a link's packets |

Each packet for a follower still walks all followers' feeds. To change that changes the order of packets, and it was not tried. The mended walks were not timed, and the simulated runs of followers without bulletins are the same as before.

## Readiness beside two liars

Three runs on an overloaded host once had a node unready for 90 s beside two liars. The same start was run with those three seeds and 18 more, three at a time on three busy cores. All validators were ready within seconds in each. It was not traced.
