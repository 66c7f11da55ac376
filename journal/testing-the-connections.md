# Testing the connections between parts

**Decision.** Each signal, and each call by which the router changes a part, has a test of its effect.
`scripts/cuts.py` finds them in the source, cuts each in turn, and fails if no test notices.

## The problem

A reviewer cut fourteen connections between the parts, and the crate's tests caught three. With the other eleven cut
together, all 539 passed, though that node never resent a piece, paced its uplink or measured it. Our mutation score of 93%
had hidden this: cargo-mutants replaces whole functions and operators, and a part's own tests catch those. It never
deletes one call.

We then cut all 160 such connections. **The tests missed 73.** The router's tests joined a few real swarms on links with no limit,
and asked whether the block came. It nearly always does, because the protocol has a second way for everything: a chunk
that is not resent is replaced by parity, and a lane that is not moved is fetched by name.

## What we tried

| option | result |
|---|---|
| Deadlines in the small network of swarms | Not built. A cut that costs 50 ms would need a tight limit, which every change of tuning would break. |
| The lab's simulator | Not built. A failure there does not say which connection broke, and each cut would take minutes. |
| Raise a signal by hand, and look at the part's state | Not built. It repeats the router line for line, and does not outlive a rewrite of the part. |
| **One swarm among scripted peers, seen only through `Engine`** | 55 tests, most of about ten lines. All 161 cuts are caught (one connection was added meanwhile). |

A scripted peer is the far end of a real `Link`, so it acknowledges as a node does and a change of the wire does not touch it. It
relays nothing, so no second way hides the first. One test looks inside: a deleted block's account shows only when its alias comes round again.

Building the crate once for each cut would take half an hour. The script compiles all cuts at once, each behind a switch,
and runs only the tests that reach a cut. That takes about 30 s on five cores.

## What we got wrong

- A test can pass and prove nothing. Ours for the roster's rates used 7 and 9 Mbit/s, which are both close to the default guess.
  Only the cut showed it.
- Several calls only make something happen now instead of at the next housekeeping. Their tests run at three points of
  that 250 ms cycle, or they could pass by luck.
- Three tests held only for the fixture's random seed, so an unrelated change would have broken them. We found them by running 31
  seeds, and they now pass on 61.

## What it does not cover

The script cuts no question, such as whether the uplink has room, since a question has no neutral answer. Pacing has a test,
which we cut by hand. It does not cut the calls inside a part, or the router's calls to itself. Two calls whose result has no default are left alone.
