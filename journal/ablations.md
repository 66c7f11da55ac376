# What each tuning value is worth

**Decision.** A value that is not derived from a round trip, a block's time or the layout is declared with `tunable!`, so that its rule can
be switched off from the command line. We tried 60 of them, and deleted four rules. **About thirty values are not yet shown to pay**; they are listed at the end.

    swell sim scenarios/real-links-storm.toml --blocks 4 --seed 1 --tune overlay.overload_ms=0

## How much there is

In `crates/protocol/src`:

| | a64efa2 | now |
|---|--:|--:|
| lines, without tests | 8,758 | 15,315, of which 1,884 measure links |
| named constants | 211 | 283 |
| numbers written inline, or tuning values | about 70 inline | 63 tuning values |
| lines of tests of single parts | not counted | 9,989 |
| the crate's tests | 44 | over 500 |
| viable mutants that they catch (`scripts/mutants.py --sample 470 --seed 8`) | | 381 of 409, or 93% |

So the core did not shrink, as we had expected it to. It does more: certificates by stake, epochs that change under a block, measured links, defences against
colluders, and checks of its own invariants. And a part with private state needs methods where a shared object had fields. What went is the rules for single seeds, two fetchers
out of three, and the exceptions to the proposer's ledger.

## The first pass

Simulated, at `d3c37b6`: the mean change of p99 in milliseconds, over 3 seeds of 3 or 4 blocks. An empty cell is no change at all. Each scenario but `brief-storm` was
cut to 120 validators. *Crash* is `scaled-storm` with the kill 0.3 s into the first block. *Fails* means that a seed delivered nothing, or ran out of time.

**The last three columns are chaotic.** Any change at all moves them by 200 to 400 ms, so three seeds are no evidence there: it takes
hundreds to see 30 ms ([comparing builds](comparing-builds.md)). In the first three, the noise is 10 to 30 ms.

| change | brief-storm | real-links-storm | five-regions | crash | attack-tenth | attack-third | shared-links |
|---|--:|--:|--:|--:|--:|--:|--:|
| none: p99 in ms | 1,974 | 1,709 | 357 | 2,075 | 2,227 | 3,239 | 2,132 |
| `overlay.fair_load_ms=0` | -4 | +5 | +9 | +11 | +240 | -11 | -175 |
| `overlay.overload_ms=0` | +13 | +36 | -27 | -26 | +24 | +328 | -209 |
| `overlay.comfortable_load=0.4` |  | +71 | +19 | -51 | +307 | +191 | -164 |
| `overlay.usual_load=0` | -3 |  | +1 | -11 | +362 | +131 | -183 |
| `overlay.worth_moving_ms=0` | +1 | +32 | +13 | -12 | +606 | +115 | +54 |
| `overlay.contacts=1` | -2 | -12 | -5 | +9 | +308 | +637 | -170 |
| `overlay.entries=32` | +73 | -22 | -1 | -59 | -286 | -323 | -83 |
| `overlay.max_load=100` |  |  |  | -24 | +169 | +1,333 | +7 |
| `overlay.crowded=1000` |  | +10 | +1 |  | +237 | fails | +10 |
| `overlay.crowd_contacts=1` |  |  |  |  | +280 | +843 |  |
| `overlay.crowd_uplink=1000` |  |  | +1 |  | +228 | -54 | -4 |
| `overlay.mate_share=0.3` | +7 | -10 |  | +28 | +403 | -157 | -155 |
| `seeder.scarce_rounds=32` | +24 |  | +3 |  | +13 | fails |  |
| `seeder.min_rounds=160` |  | +29 |  | -34 | -10 | -204 | -216 |
| `seeder.concentration_ms=0` | -4 | -34 | -7 | +10 | +106 |  | -225 |
| `seeder.wary_concentration_ms=300` |  |  |  | -53 | -59 | +301 |  |
| `seeder.wary_share=1` |  |  |  | -144 | +115 |  |  |
| `seeder.usual_load=0` | -2 | +15 |  | -7 | +11 | +244 | -135 |
| `seeder.max_uplink=1000` |  | +8 |  | +11 | +287 | fails | -125 |
| `seeder.max_loss=1` |  | -2 |  |  | +457 | +297 |  |
| `seeder.max_pace=100` |  |  |  |  | -15 |  |  |
| `seeder.witness_ms=0` |  |  | -18 |  |  | +200 |  |
| `fetcher.probe_after_ms=10000` | +4 | +3 |  | -25 | +60 | +379 | -17 |
| `fetcher.grace_ms=0` |  | +20 |  | -19 | +323 | +793 | -243 |
| `fetcher.scarce_grace_ms=0` | +16 | +6 | -3 | -20 | +102 | +345 | -49 |
| `fetcher.lagging=0.01` |  | -5 |  | +379 | +1,088 | +1,147 | +80 |
| `fetcher.withholding=0` |  | +10 |  |  | +199 | -162 |  |
| `fetcher.catch_up_share=1` |  | +2 |  | -12 | +44 | +265 | +63 |
| `fetcher.holes=1` |  | -14 |  | -165 | +118 | -110 | -24 |
| `fetcher.stall_ms=5000` |  |  |  |  |  | fails |  |
| `fetcher.first_stall_ms=600` |  |  |  |  |  | +237 |  |
| `fetcher.window_ms=2000` |  |  |  |  |  |  |  |
| `fetcher.slow_ms=5000` |  |  |  |  |  | +69 |  |
| `fetcher.holders=1` |  |  |  |  |  |  |  |
| `feeds.max_burst=1` |  | +18 |  | -10 | +84 | fails | -81 |
| `feeds.batching_ms=0` | +5 |  |  | -22 | +48 | +89 | -63 |
| `feeds.max_extras=1000` |  |  |  |  |  | +247 |  |
| `egress.queue_ms=4` | -10 | +14 | -3 | +13 | +320 | +274 | -96 |
| `egress.seed_queue_ms=12` | +1 | +18 | -3 | -11 | +164 | +235 | -33 |
| `egress.background_queue_ms=12` |  |  |  |  |  | +202 |  |
| `egress.max_deferral_ms=0` |  |  |  |  |  | fails |  |
| `capacity.witness_share=1` | -7 | +7 | +5 | +7 | +181 | +584 | +121 |
| `capacity.full_stretch=1.3` | +327 | -2 | +1 | +95 | +64 | fails | -170 |
| `capacity.full_loss=0.2` | +2 | -8 |  | +9 | +240 | +297 | -175 |
| `capacity.period_ms=800` | +1 | +16 |  | +3 | -237 | +180 | -87 |
| `capacity.near_overload=1` | +5 | +4 | -4 |  | +37 | +492 | -15 |
| `capacity.far_overload=1.1` |  | +2 |  |  | -21 | +249 | -78 |
| `capacity.up_gain=1` | -3 | +63 |  | -23 | +25 | +239 | -161 |
| `capacity.calm_gain=1` | +7 | +28 |  | -17 | +192 | +189 | +13 |
| `capacity.up_queue_ms=100` | +23 | -23 | +1 | -17 | -84 | +77 | -141 |
| `capacity.down_queue_ms=10` |  | +14 |  | -17 | +105 | +326 | -37 |
| `capacity.first_level=1` | -1 | -7 |  | -2 | +134 | +273 | +9 |
| `capacity.thin_path=0` | -3 | +28 |  | -1 | -16 | +219 | +56 |
| `capacity.train_ms=40` | -1 | +24 | +3 | +1 | -58 | +42 | -191 |
| `capacity.confirm_ms=100` | -2 | +25 |  | -19 | +83 | +521 | -199 |
| `capacity.confirm_gain=1` | +4 | +15 | -1 | -1 | +102 | +103 | -238 |
| `capacity.unread=0` | -5 | -1 | +9 | -2 | +907 | +450 | -195 |
| `capacity.again_from=1` | -3 | +38 | +7 | +2 | +272 | +465 | -133 |
| `capacity.rival_gain=1` |  | +9 |  | +20 | +167 | +1,317 | -220 |
| `capacity.start_spread_ms=0` | +32 | -34 | +3 | -10 | +122 | +146 | -95 |

## A second look at the doubtful ones

The median p99 in seconds, over 14 or 15 seeds of 3 blocks, with 100 to 120 validators (`withhold` is as in its file).

| change | captured-seeds | subscribe-and-withhold | withhold | crash | attack-tenth |
|---|--:|--:|--:|--:|--:|
| none | 2.58 | 3.67 | 1.30 | 2.05 | 2.29 |
| `fetcher.catch_up_share=1` | 2.59 | 4.15 | 1.32 | 2.05 | 2.32 |
| `fetcher.holes=1` | 2.74 | 3.63 | 1.36 | 1.91 | 2.25 |
| `fetcher.probe_after_ms=10000` | 2.58 | 3.98 | 1.31 | 2.05 | 2.35 |
| `fetcher.withholding=0` | 2.59 | 3.46 | 1.31 | 2.05 | 2.42 |
| `overlay.fair_load_ms=0` | 2.45 | 3.81 | 1.35 | 2.06 | 2.16 |
| `overlay.usual_load=0` | 2.57 | 4.33 | 1.27 | 2.04 | 2.32 |
| `overlay.worth_moving_ms=0` | 2.53 | 3.95 | 1.33 | 2.05 | 2.45 |
| `seeder.concentration_ms=0` | 6.70 | 3.93 | 1.35 | 2.06 | 2.24 |
| `seeder.usual_load=0` | 2.70 | 3.83 | 1.33 | 2.07 | 2.34 |
| `seeder.wary_concentration_ms=300` | 2.58 | 3.85 | 1.31 | 2.01 | 2.47 |
| `seeder.witness_ms=0` | 2.58 | 4.13 | 1.29 | 2.05 | 2.24 |

`fetcher.holes` helped against liars and *cost* 140 ms in a crash. That was a bug: [the dead were taken for liars](colluders.md#what-failed).

## Deleted

| rule | why |
|---|---|
| Exploring for a better provider | With 6 seeds it changed `scaled`, `scaled-storm`, `brief` and `five-regions` by under 5 ms. It doubled an idle node's handshakes |
| `seeder.max_pace`, a limit on a fast proposer | Nothing in seven scenarios, and 14 ms in one made for it. Grants already hold a proposer back |
| `seeder.max_loss`, which shunned a lossy entry | Nothing beyond noise in any, even where entries claim loss |
| `capacity.up_gain`, a limit on the uplink's gain | It could never apply: the aim for the queue was the lower limit |

## Kept

- **They pay here:** `overlay.overload_ms`, `comfortable_load`, `entries`, `crowded`, `crowd_contacts`, `max_load` and `usual_load`; `seeder.scarce_rounds`, `max_uplink` and `concentration_ms`;
  `fetcher.lagging`, `stall_ms`, `grace_ms`, `scarce_grace_ms`, `catch_up_share` and `holes`; `capacity.full_stretch`, `up_queue_ms`, `unread` and `start_spread_ms`.
- **They pay in what this table cannot see.** `seeder.min_rounds`, `feeds.max_burst` and `batching_ms`, and `egress.queue_ms` and `seed_queue_ms` are for
  [CPU and late wake-ups](chunk-size-and-bursts.md), which the simulator lacks. `fetcher.window_ms`, `slow_ms` and `holders`, and `egress.background_queue_ms` and `max_deferral_ms` are for
  [catching up](catching-up.md). `feeds.max_extras` bounds what one peer can take.
- **Not shown to pay,** mostly because the scenarios that they are for are too noisy for so few seeds: `overlay.fair_load_ms`, `worth_moving_ms`, `contacts`, `mate_share` and `crowd_uplink`;
  `seeder.usual_load`, `wary_share`, `wary_concentration_ms` and `witness_ms`; `fetcher.probe_after_ms`, `withholding` and `first_stall_ms`; and the other values of `capacity`.
  Each was added for a failure that was seen ([liars](colluders.md), [links](estimator-a.md)), and none costs anything that we could measure. They should be judged again once a search
  supplies the attacks, and on hundreds of seeds.
- **Added since, and not tried:** `overlay.panel_share`, `seeder.samples`, `capacity.opening_blocks_per_s`, and the three for pressing against other flows.
