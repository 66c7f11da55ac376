# Liars that acknowledge and withhold

## The problem

Corruption is easy: it is provable, and stops at the first honest node. A validator that answers every
probe and forwards nothing proves nothing. As a provider it costs its subscribers a lane. As an entry
it is worse, since the proposer sees perfect acknowledgements while the chunks vanish, and its upload
is capped. In our first version `scenarios/faults/withhold.toml` had a p99 of 10-15 s, simulated and on
real processes, and some blocks never arrived: the proposer had spent its whole allowance on liars.

## Providers

A lane is judged against the other lanes, and moved only if another member *shows* that it is further
on. The first idea, moving after a fixed silence, would blame honest providers whenever a lane's entry
withholds, and so undo what the node had learned.

- **Wrong guess:** that the two-thirds quantile of lanes is a safe yardstick. In a small network one
  node drew liars for all five providers, saw no lane lag, and took 3.4 s for every block. Checked
  chunks cannot be faked, so the best lane now counts too: 1.2 s.
- **Wrong guess:** that one bad experience should make a node wary of all strangers. A lost proof
  caused a false alarm in honest networks, after which that node, as proposer, put half of each lane
  on the few peers it trusted: 2.05 s in `brief-storm`. Suspicion is now the share of judged peers
  that withheld.

## Entries

| option | cost in an honest network | outcome |
|---|---|---|
| Every contact reports its progress to the proposer every 100 ms | 7% of a 12.5 Mbps uplink in acknowledgements (computed) | not built |
| Use only entries that have served us as providers | none | kept as a preference; a new proposer has no history, and a liar can serve one node only |
| **Lane-mates complain when their lane has holes; the proposer then asks the others** | none | built |

A false accusation only moves seeds to another entry, and the accused chunks go to the back of the
queue, so nothing is sent twice on a liar's word.

Two more things were needed.

- **Liars look idle**, because everybody has learned to avoid them, and idle members are the cheapest
  entries. The swarm's learning was steering the proposer *towards* them. An entry is now taken to
  have at least 0.7 of its fair load.
- **A fast proposer outruns the news.** It could send all 2k chunks in 0.5 s, before any complaint.
  Now 44% of its allowance waits until 0.6 s, and goes first to entries that somebody vouches for.

Under 5% loss honest entries were accused for two lost packets in a row, and the extra proofs and
queries cost a slow proposer about 45 ms. The evidence needed now grows with the loss on the uplink.

## Result

`withhold`, simulated, 10 blocks for each of 8 seeds: p99 1.1-1.8 s. For a third of 1,000 validators
lying, see [performance.md](../docs/performance.md).

## Entries that lose what they are given

A leech that floods its own downlink loses most seeds honestly. Each went back to the same cheap
entry, until the allowance was gone: 6.5 s in `flood`. Loss now counts against an entry. The first
version of that compared it with a fixed 20%, and so upset the balance whenever the proposer's own
uplink was what dropped packets (2.36 s against 2.00 s with every rate overstated twofold). It is now
compared with the other entries' loss: 1.2 s in `flood`, and 1.99 s in the other.

## Leeches at a thousand

With 1,000 validators in a storm and a tenth of them leeches (`thousand-leeches`, simulated), one
proposer sent 2.41 times its block. Its own pieces had stopped in time. But it went on serving *older*
blocks to the leeches, and the acknowledgements and probes for those are charged to the ledger and
cannot be held back. Old blocks now wait while the allowance is spent: 2.33.

That scenario's first block still takes 2.09 s, and later ones 1.72 s. The leeches lose the seeds that
they are given, and the slowest proposer has nothing to spare while it finds that out.

## One liar after another

Running `withhold` with hundreds of seeds, and not the usual three, showed blocks that took 8 s. In those
the fastest validators were the liars, so three quarters of the first seeds went to them. The rest of
the allowance was released at 0.6 s, went to the lanes' untested entries, some of which lied too, and
was gone in 0.2 s, before any witness could speak. Honest nodes had 653 chunks of the 711 needed.
Each run is `swell sim scenarios/faults/withhold.toml --seed S`, with S counting from 0.

| `withhold`, simulated | runs that break a promise | mean p99 | worst |
|---|--:|--:|--:|
| before | 3 of 500 | 1.39 s | 8.0 s |
| once a liar is found, an entry that nobody vouches for gets 3% of k in 0.4 s | 1 of 200 | | never, within the run |
| **and while one is on trial, the lane waits, and does not go back to the accused** | 0 of 500 | 1.31 s | 2.5 s |

The second row failed because the accused were then the only entries that were ready. A trial of 1.5%
was no better than 3%. Search seed 516445 then showed the same with honest entries that were merely
busy, so now an accused entry gets nothing while any other answers: 0 of 500 again, and 1.30 s. Waiting
has a cost: `tidewater-liars` went from 1.85 to 1.89 s, with one seed.

A leech is a poor entry too, as its downlink is full. Counting 300 ms against any peer that is asking the
proposer for pieces took `flood` from 1.16 to 1.11 s over 24 seeds, and `thousand-leeches` from 2.02 to
1.86 s with its own seed. With the next seed that scenario takes 2.48 s either way.
