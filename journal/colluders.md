# A third that colludes

[A later entry](relays-under-attack.md) changes how providers serve and how lanes move.

## The problem

[Attackers that collude](attackers.md) could lose a block in two ways. They won the proposer's seeds and
withheld them until its allowance was gone. Or they subscribed to everybody, so that honest providers were
full and looked overloaded, and honest subscribers fled to the attackers.

All figures are simulated p99 in seconds: `swell sim scenarios/attacks/NAME.toml --blocks 1 --seed S`, with
`tail_s` cut to 4, so "never" means not within about 4 s. The first block is the worst, since nobody has been
found out yet. Most figures were taken with declared rates, before links were measured.

## What the traces showed

- The proposer's contacts were 42 to 46% attackers, not 33%. Providers were kept for being cheap, and an
  accusation made the proposer look for more contacts, when only those who had dialled in could be had at once.
- Lanes often had only 5 or 6 contacts. So attackers were the majority in 6 lanes of 16, accused the honest
  entries there, and kept those lanes' seeds.
- A lane got more seeds for claiming more uplink, and more again for each seed that it said was lost.
- Attackers got 70% of the first 0.5 s of seeds with 250 validators. With 1,000 they got all of the first
  1.2 s, since copying to 61 mates makes a slow entry look dear. No honest witness knew of the block.
- Nearly every late receiver had left the lanes after 0.6 s and asked by name, where liars claim most. A
  witness that did so also stopped complaining.

## What we chose

1. **A panel by lot.** Only its members are witnesses, and an entry is accused while half of *all* of them
   lack its chunks. Two early bursts of each lane go to the panel whatever they cost.
2. **Wariness.** Once a quarter of the lanes have a liar, claims count for nothing: lanes are fed alike,
   and each is spread evenly over its panel.
3. **Places.** The seed gives each validator an order of each lane. In a crowd, providers serve by place and
   subscribers choose by place. A key can subscribe everywhere, but is well placed at only a few providers.
   This replaced seniority, and the room for moved lanes. It needs no new message.
4. **Patience.** The first check for a stall comes after 1.2 s, and a stalled witness still complains.

| scenario | before | after | seeds |
|---|--:|--:|--:|
| `captured-seeds` | about 10; with the majority rule alone 2.4 to 3.0, or never | 2.42 to 2.63 | 10 |
| `lost-seeds` | 2.6, or never | 2.37 to 2.67 | 10 |
| `subscribe-and-withhold` | never | 2.44 to 2.65 | 4 |
| `empty-promises` | 3.1 to 3.3 | 2.29 to 2.51 | 4 |
| `core-takeover` (1,000 validators) | never, even with all else in place | 2.92, with the early bursts by lot | 1 |
| `attack-third`, with no lies about links | | 2.62 to 3.08 | 4 |
| `attack-tenth`, likewise | 2.33 to 2.48 if subscribers ignore places | 1.94 to 2.04 | 4 |
| honest `scaled` | 1.60 | 1.60 | 3 |
| honest `scaled-storm` | 1.69 | 1.71 | 4 |
| honest `brief-storm` | 1.96 | 1.97 | 2 |
| honest `tidewater` (2 blocks) | 1.63 | 1.69 | 1 |

The last row is the price of the panel: its members are not the nearest.

With measured links and the final rules: `captured-seeds` 2.42 to 2.60 (4 seeds), `false-certificate` 2.42 and
2.59, `one-honest-signer` 2.31 and 2.62, `attack-tenth` 2.01 and `attack-third` 2.69 (1 seed each), and
`subscribe-and-withhold` 2.64 and 2.95. That last seed took 2.48 before links were measured, and we do not
yet know why. `scaled` takes 1.60, `scaled-storm` 1.74 and `brief-storm` 1.97.

## What failed

- **Racing several sources for a withheld lane**, and dialling more of them at once. In `empty-promises` the
  mean was 2.50 with the race and 2.41 without. The tail came from leaving the lanes, not from a slow move.
- **Growing wary at the first dispute** instead of the first majority. It gained nothing under attack, and
  dead entries set it off in a storm: 1.78 against 1.71.
- **Preferring entries that had been tested.** Those were mostly the attackers, who had won the first seeds.
  The mean was 2.62 with the rule and 2.57 without.
- **Judging a crowd by the lane-mates' median alone.** Half of some lanes are attackers, and their honest
  members then took 3.9 s. A node now also counts its own subscribers.
- **Less room for every provider** (twice a fair load, not three times). It gave 1.93 against a tenth, but
  in one storm 1.81 against 1.70.
- **Near entries beside a panel of 128.** They won back 16 ms in `tidewater`, but a proposer had over 200
  links even without them. The panel is now 112.
- **Taking the dead for liars.** When 30% crashed in the middle of a block, their lanes counted as having liars, and the
  proposer became wary: 2.06 s with 120 validators, over 4 seeds. An entry is now a liar only if it was heard from after the
  chunks that it withheld. That gives 1.98 s, and changed nothing in `withhold` or `captured-seeds`.
- **The panel is too small a sample in a small network.** With 100 validators, `captured-seeds` took over 6 s in at least 3 seeds of 14.
