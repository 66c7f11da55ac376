# Topology: lanes, and how subscriptions settle

## The problem

16 MB takes 1.28 s on a 100 Mbps link, and 1.39 s with headers and proofs. That leaves 0.6 s for
everything else, so a slow link can carry no duplicates and wait for no round trips. The hardest case
is not the full-size one but `brief`, where every link is equal: there *every uplink* must also be
busy with useful bytes for the whole time, so load must be even to within a few per cent, with 30% of
the validators gone.

We started from a packet-level model that compared Turbine-like trees, two-hop relaying and three-hop
lanes, and favoured lanes. It picked providers centrally and had no liars, so it left open how
subscriptions settle. Two hops against three is measured in [two-hops-or-three.md](two-hops-or-three.md).

## Options for choosing providers

| option | why not, or why |
|---|---|
| Rendezvous hashing over live members | No messages, but a member's load is Poisson: 9 ± 3 subscribers in `brief`, where 10% too many costs 170 ms. Rejected on paper. |
| A quota at each provider, and subscribers try until accepted | The quota needs the number of live validators, which no node knows; and with no slack the last subscribers try every member. Rejected on paper. |
| Lane-mates gossip loads and refer subscribers to each other | Exact, but a liar's word steers other people's subscribers. Rejected on paper. |
| **Each subscriber moves to a cheaper provider, conditionally** | Built. Needs no global number, and nobody speaks for anybody else. |

The cost of a provider is one number, in milliseconds: distance, plus the square of its load, plus a
steep term for overload. So the same rule picks the nearest member where uplink is plentiful and the
idlest where it is scarce. `Subscribe` carries a limit, which the provider checks, so that a crowd
acting on the same stale news cannot overshoot. In `brief-storm`, six seconds after 30% were killed,
the members of each lane differed by at most one subscriber (simulated).

The proposer uses the same yardstick for entries. That turned out to be what absorbs the last
subscriber of difference: a member with one fewer gets about twice the seeds to copy.

Nearness needs a hint, since measuring every member would take a handshake each. The roster's optional
`region` is only a label; the delay to each label is learned from links that exist anyway.

## What we got wrong

All figures are simulated, from `swell sim scenarios/NAME.toml --diagnose`.

- **Dead members' reports were still counted** when weighing lanes, until their links timed out. A
  lane's share halved in the middle of a block.
- **The proposer counted as a subscriber** of its providers, though it takes none of its own block.
  Nine of 69 uplinks in `brief-storm` idled for a tenth of the block.
- **A moved lane was served at the lowest priority**, like any other request. Where uplinks are full
  that means never: p99 2.11 s in `brief-storm`, against a median of 1.96. A limited number of such
  requests now rank with subscribers.
- **Moving lanes eagerly hurts where uplink is scarce**: the new provider was already full. Patience
  now grows with scarcity. With that and the change to trust in [withholding.md](withholding.md),
  `brief-storm` went from 1.99-2.02 s to 1.97-1.98 s over seeds.
- **A validator that skips its slot** sent its subscribers away for the whole slot, and came back with
  none just as the next block began: 1.92 s against 1.83 s in `brief`. It now comes back half-way.
- **A subscription that moved as a block began** left two members sending one lane: 1.43 B downloaded
  and 1.82 s for one validator of `full-blocks`, against 1.68 s once the second is stopped.
- **Heartbeats on every link every 2 s** were a third of a real node's CPU. Mass failures are what must
  be noticed early, and a sample shows those: two links a round, and a roll call when one is silent.

## Two near contacts can both be overloaded

In one seed of `tidewater-storm` the busiest uplink was 2.7 times as loaded as the median, where we allow 2. The four busiest were all in Oregon, and three had the slowest link. Each subscriber there had two of them as its contacts
in a lane, since contacts are picked for being near. The price said to move, and there was nowhere to move to. A subscriber now tries more contacts while its provider has over 1.6 times its fair load.

| more contacts tried | that seed | `scaled-storm`, ten seeds | its p99, ms | links |
|---|--:|--:|--:|--:|
| none | 2.73 | 1.58 to 2.28 | | 73 |
| one, which was in Oregon too | 2.61 | | | |
| **four** | 2.12 | 1.39 to 1.86 | −7 ± 8 | 79 |

All are simulated. `attack-third` did not notice (+23 ± 80 ms, six seeds). The busiest in that seed are now entries near the proposer, which copy a block each, and a member that took over moved lanes.
None is busy for longer than the block takes.

## Left as it is

Above 640 validators, lanes outgrow their core of 40, and core members have more links than the
rest: at 10,000 the median node has 110-140 links and the busiest 500. A fourth hop would fix that,
at the cost of its delay.
