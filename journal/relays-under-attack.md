# Relays and receivers under attack

**Decision.** A provider serves a peer by its priority and by what it has drawn, and gives the greedy only what is spare. A receiver lets a
claim start a trial, and lets only delivery end one. A peer that sends what is of no use loses its grant.

The rules for junk and for trials have since been [replaced](earned-grants.md).

All figures are simulated, and a block's time is its own p99 in seconds. Most runs under attack had 15 s of warm-up and two or three blocks, and
there were one to six seeds: a block of `attack-third` costs a minute of a core. So the large differences are evidence, and those under 0.2 s are not.

## The problem

With [priorities](colluders.md) in place, `attack-third` took 2.75 to 3.4 s and grew worse with time, `tidewater-attack` collapsed, and
the search had found a flood of requests that took 12.5 s. `swell sim scenarios/attack-third.toml --blocks 4 --diagnose` showed two things.

1. **Honest uplinks were full for all 6 s of a slot,** and sent 8 B. Every attacker was relayed its whole lane by everybody, at a live
   block's pace. So the next block met queues and loss from the last.
2. **A slow receiver moved a lane 20 to 40 times in one block,** and up to 86 once the uplinks were freed. A lane whose seeds were withheld lags
   at an honest provider too. Only liars then claim to be further on. The receiver stopped its honest source on their word, never asked it
   again, and afterwards blamed it for withholding.

We had expected the first to be the cause. Curing it alone gained about 0.2 s, and curing the second gained more.

## The steps

| step | measured on | before | after |
|---|---|--:|--:|
| 1. Levels: a feed falls behind with each portion that it draws, and the last get only what is spare | `attack-third`, seed 1, second block | 3.21 | 2.90 |
| 2. A claim starts a challenger beside the source | `attack-third-100`, 3 seeds, two blocks each | 2.09 to 2.95 | 1.93 to 2.52 |
| | lanes moved in `attack-third`'s second block, by all nodes | 6,667 | 507 |
| 3. A portion grows with the lane | `found-live-block-flood`, 6 seeds, worst block | 4.46 | 2.53 |
| 4. Those who subscribed before a flood stay first for 3 s; a lane can be flooded alone | a sudden flood among 200, 2 seeds, its first block | 2.30, 2.42 | 2.20, 2.13 |
| | a flood of half the lanes, likewise | 2.12, 2.26 | 2.07, 2.07 |
| 5. Too many askers make a node choose providers by priority | a flood of requests for lanes, likewise | 2.82, 2.87 | 2.67, 2.52 |
| 6. Useless pieces that nobody asked for cost the grant | `found-unasked-relays`, two blocks | 3.91, 3.98 | 2.45, 2.25 |
| 7. Pieces that cannot be checked pause it, and a challenger begins with 0.4 shares | a third withhold proofs and claim all, seed 0, two blocks | 3.92, 3.49 | 2.67, 2.69 |

Steps 3 and 4 were measured together, so we do not know how much of the fourth's gain is its own. The first version of step 3 let a
feed draw its whole portion at once. Attackers of high priority then asked for proofs, over and over, in the block's first second.

In step 7 the pause alone gave 3.35 and 3.61, and a trial at one share 3.06 and 2.70. We had thought that the old sources sent the junk.
It was mostly the challengers, each of which was granted two shares on its claim alone.

[performance.md](figures-of-wire-version-2.md#under-attack) has the figures after all the steps.

## What honest networks paid

The change in p99, in ms, on the same seeds with two blocks each. The last two scenarios are `tidewater-crash` and `tidewater-liars`, scaled to 250 validators.

| steps | seeds | `scaled` | `scaled-storm` | `brief-storm` | crash | liars |
|---|--:|--:|--:|--:|--:|--:|
| 1 and 2 | 8 | -1 ± 1 | -4 ± 7 | -1 ± 2 | | |
| 3 to 5 | 6 | +2 ± 5 | -6 ± 15 | 0 ± 0 | +3 ± 31 | +13 ± 33 |
| 7 | 6 | | +2 ± 18 | | +2 ± 19 | |

Step 6 had no paired run. With 1,000 validators, one block of `tidewater-storm` took 1.74 s after step 2, and one of `tidewater-liars` 1.88 s after step 7.

## The search

`swell attack` ran for about 25 minutes on four busy cores, on `attack-third-100` with two blocks a run: 170 runs in all. Each
time it found, within its first 20 runs, something that no hand-made attack had. All our attacks had *withheld*. Both finds *send*:

- `found-unasked-relays` refuses subscriptions and relays all the same. Any peer is granted half of the downlink, since it may propose,
  so this filled links with traffic that was granted. It led to step 6.
- `found-uncheckable-pieces` sends chunks without their header or proofs. It took up to 5.4 s, and led to step 7. Its first block still
  takes 3.4 to 3.7 s, and its second 2.0 to 2.4 s. It also hangs up and dials again, which makes a node forget that peer's grant and waiting
  pieces, and leaves it blameless. We think that this is why, and have not shown it.

After step 7, 59 more runs with `--without hang-up` found `found-headless-pieces`, which is of the same kind. Its worst block of 16 took 3.5 s, and 3.0 s on two fresh seeds. We did
not trace it. These searches are far too short to say that there is nothing worse.

## Options that we did not take

- **One mode, always by priority.** It would delete the judging of floods. But every provider would be a random member and not a near one, and slow members would get as many
  subscribers as fast ones. The random sample cost 60 ms for that reason at one hop. We did not measure it here.
- **A signed ticket for each lane,** shown to the lane's members, so that a key has one provider. It bounds an attacker to an honest
  share, where priority allows it several. It needs a new message, gossip within each lane, and something else for moves within a block.
- **A budget for all that is spare.** Attackers would spend it, and an honest node that asks by name would get nothing. So they may keep an idle uplink 90% busy.
- **Trying all claimants at once.** In a crash both standbys are honest, and the duplicates would land on a full downlink.
- **Levels for old blocks.** Each old block would give an attacker a fresh portion, ahead of an honest node that is catching up. They take turns.

## A mistake

With challengers, a member that had been left could be tried again without limit. Three liars that each sent one piece could then
take turns for ever, and nobody else was asked. Untried members now come first, and nobody is tried more than twice.
