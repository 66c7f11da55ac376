# Swell beside commonware, BitTorrent, gossipsub and SEACAST

## The problem

A win over a peer on its default settings says nothing. So each peer got the best settings that we
could find for each network, on the links that Swell's testnet uses, and every doubt in the measure
went its way. [bench/peers/README.md](../bench/peers/README.md) describes the method. These figures are of earlier builds.

[The first comparison](#the-first-comparison-without-delay) mixed runs and machines, and had no delay and no coded peer. Now every system gets
[the world's delays](the-delay-line.md), and all were tuned again. The goal was half the best peer's time on brief's links, no slower anywhere, and a third with sending ahead.

## What we found

Real p99 in seconds while tuning, on a quiet machine, with one to three blocks each. The peers on brief's links ran two to four at a time.

| | brief | with 5% loss | full-blocks, 32 hosts | with 5% loss |
|---|--:|--:|--:|--:|
| Swell | 2.12 | | 1.76 | 2.07 |
| Swell, sending ahead | | | 0.42 | |
| commonware, in slices | 2.61 | 3.60 | 1.84 | 2.64 |
| libtorrent | 4.24 | 4.69 | 2.97 | 4.38 |
| gossipsub, in pieces | 5.59 | | 3.05 | |
| commonware, as shipped | 8.17 | | 6.78 | |

**Half is missed, and cannot be had.** commonware's engine, driven as hard as we could, takes 2.6 s on brief's links, and half of that is under the floor of 1.6 s.
On full-blocks' links it is level with Swell. Its two hops, with almost no parity, are close to the best that a network can do if nobody fails and everybody can
connect to everybody. It is not what commonware ships: with 4% parity, five crashes in a hundred lose the block. It also needs each host's true rate, and its overhead grows with the hosts, as each shard's proof does while the shard shrinks.

Figures below are p99 in seconds, from `bench/peers/run tune`. Each row is one batch. Those marked *busy* are from a loaded machine, most of them stretched 2 to 4 times, where the same settings could differ by half
from one batch to the next, partly because the runs of a batch at first shared one harness, and so held up its clock. Compare only within a row, and take differences under 15% as noise.

## How commonware was tuned

We use `marshal::coding::shards::Engine` on `authenticated::lookup`, with Reed-Solomon and BLAKE3. *Needed* is the share of the shards that rebuild a slice.

| links, hosts | base | tried |
|---|---|---|
| brief, 30, busy | as shipped: 9.95 | BBR 9.91; **8 slices, 90% needed: 2.43**; and paced 2.36 |
| brief, 30, busy | 8 slices, all but one needed: 2.33 | 4 slices 2.50; 32, paced, 2.35; 16 with BBR 2.48; 16 with two thirds needed 2.96 |
| brief, 100, busy | 8 slices, 90% needed: 3.86 | all but one 4.56; 95%, with 4 slices 3.75, paced 3.93, or with BBR 4.19 |
| brief, 100, busy | 90% needed, 6 slices, paced: 3.78 | 3 slices, unpaced, 3.87; 22 slices 3.46 |
| brief, 100, busy | **a deep queue before each uplink**, 95% needed, 6 slices: 4.41 | **paced 2.84**; 10 slices 3.07; a queue of only 400 ms 4.99; **500 ms least retransmission timeout 2.52** |
| brief, 100 | that, all but one needed, paced at 0.92: 6.16 | **96% needed 2.68**; paced at 0.82: 2.90, at 1: 7.88; 4 slices 3.94, 9 of them 4.39; BBR 3.65; no deep queue 4.99. The delay line fell behind in all but the last |
| brief, 5% loss, 100 | deep queue, 90% needed, 6 slices: 4.69 | BBR 4.63; 80% needed 3.92; 200 ms timeout 4.13; 4 slices 4.24; 10, paced at 0.75: 3.84 |
| brief, 5% loss, 100 | 85% needed, 10 slices: 3.77 | **BBR and no deep queue 3.60**; 78% and 6 slices 4.10; 14 slices 3.92 |
| brief, 5% loss, 100, busy | that, with four blocks: 3.95, and once 6.34 | **timeouts of 20 ms to 1 s: 3.81**; with those, 75% needed 4.74, or 80% and 6 slices 4.03; deep queue 4.13 |
| brief, 100 | as shipped, **BBR: 8.17** | Reno and a deep queue 11.3 |
| full-blocks, 32, busy | all but one needed, 16 slices, paced, deep queue: 2.16 | 32 slices 2.03, 8 of them 2.39; first window of 100 packets 2.82; **no deep queue 1.79** |
| full-blocks, 32, busy | 94% needed, 16 slices: 1.95 | 88% 2.01; BBR 2.10; **all but one, 32 slices 1.80** |
| full-blocks, 5% loss, 32, busy | BBR, 90% needed, 8 slices: 2.94 | 75% 2.81; all but one 3.78; 80% and 16 slices 2.73; Reno with 60%, over 12 |
| full-blocks, 5% loss, 32, busy | BBR, **85% needed**, 16 slices: 2.58 | 32 slices 2.61; paced 2.69; deep queue 2.71 |
| full-blocks, 32, busy | as shipped: 6.92 | **BBR 6.51**; deep queue 7.22 |

We nearly stopped at 3.8 s on brief's links, where no setting of commonware's own moved it much, and Swell would have been near its goal. But a host that sends one shard to 99 others overflows a queue of 100 ms,
whatever TCP does. An operator can put a shaper with a deep queue in front of the link. That took it to 2.6 s, so every peer may have one. It helped no other.

Under loss, hosts that dialled each other at once took about a minute to connect. Now only one of each pair dials.

## How libtorrent was tuned

With delay, the first comparison's settings took 10.6 s on 30 hosts of a busy machine. Its seed's four peers all asked for the same pieces, and short request queues could not fill a long path.
*Stripes* give each of the seed's peers its own pieces to ask for first, through piece priorities. That does much of what super-seeding does, without its wait of 10 s.

| links, hosts | base | tried |
|---|---|---|
| brief, 30, busy | connected ahead, 6 neighbours: 10.6 | **12 neighbours 5.5**, 20 of them 6.7; BBR 8.0; uTP lost a pair |
| brief, 40, busy | **stripes**, the seed serves 12 with a queue of 1: 3.9 and 4.0 | no stripes 5.1; **seed serves 20: 3.5**, or all: 3.8; loose end game 5.0; 50 ms tick 3.8; timeouts of 1 s 4.4 |
| brief, 100 | 12 neighbours, queue of 3: 4.89 | **8 and the 4 nearest 4.11**; 8 alone 5.15; 18: 4.62; seed serves 10: 5.29, or 40: 4.91; queue of 6: 4.82; **BBR 4.53**; **no redundant HAVEs 4.49**; deep queue 5.01 |
| brief, 100 | those together: 4.24 | not connected ahead 4.11; 7 nearest 4.38; 4 at random 4.72; queue of 2: 4.71; Reno 4.45; the seed serves its 6 nearest 5.07; primed 3.50 |
| brief, 5% loss, 100 | BBR, 12 neighbours: 5.28 | Reno 6.41; 18 neighbours 5.11; **and the 4 nearest 4.69**; queue of 6: 5.68; loose end game 5.20; deep queue 5.40 |
| full-blocks, 24, busy | 64 KiB pieces, queue of 8: 4.91 | queue of 16: 3.34, of 32: 3.39, of 64: 3.64; **16 KiB and 32: 2.89**; 256 KiB 4.23; larger send buffers 3.28, or socket buffers 3.53 |
| full-blocks, 32, busy | queue of 32, the seed serves 8: 3.24 | **its 8 nearest, with a queue of 4: 2.63**; all hosts as neighbours 3.09; BBR 3.28; deep queue 3.31 |
| full-blocks, 32, busy | that: 2.75 | seed's queue of 2: 4.25; it serves 4: 3.44; queue of 64: 2.78; 24 neighbours 2.95 |
| full-blocks, 5% loss, 32, busy | BBR, all hosts as neighbours: 4.64 | **seed's queue of 8: 4.07**; queue of 16 or 8: 4.89; loose end game 4.43 |

## How gossipsub was tuned

Its proposer still sends three copies, which is 4.8 s on brief's links, so little changed. It now keeps TCP's window between blocks.

| links, hosts | base | tried |
|---|---|---|
| brief, 30, busy | mesh 2/3/4, 16 topics, BBR: 6.78 | Reno 7.26; QUIC 6.46; paced 5.89; mesh 2/2/4: 7.33; meshes 2/2/3 and 1/2/4, 8 KiB pieces and `tcp_notsent_lowat` each lost pairs |
| brief, 100 | the same: 5.74 | **64 topics 5.59**; paced, with a deep queue 6.21, or with Reno 6.35 |
| full-blocks, 32, busy | 64 KiB pieces, 64 topics, Reno: 3.77 | BBR 3.74; 32 KiB 3.92; mesh 2/2/4: 3.84; near neighbours 4.04; paced, with a deep queue 4.81 |
| full-blocks, 32 | **BBR 3.05** | Reno 3.90 |
| full-blocks, 5% loss, 32, busy | BBR, 16 topics: 5.47 | **32 topics 4.57**; paced 6.05; QUIC, over 12 |

## Beside SEACAST

SEACAST, Csaba Kiraly's coded broadcast for Ethereum, is not published as a package, so we simulate Swell in its study's set-up and quote its figures (cskiraly/eth-networking-studies, November 2026).
There are 500 nodes in five regions, at home on 50 Mbps up and 100 down. In the second network a fifth, and the source, have 1 Gbps. One source sends six blocks 12 s apart; the figure is the
median of the last five blocks' p99, and then of the seeds. A size is nominal, and 0.711 of it travels. Swell's are simulated at `2792569`, with `bench/peers/seacast.py --seeds 3`.

| network | size | MB sent | SEACAST | Swell | ratio | each seed | worst block | download | violations |
|---|---|---|---|---|---|---|---|---|---|
| home | 128 KiB | 0.09 | 0.266 | 0.188 | 0.71 | 0.18 to 0.19 | 0.19 | 3.63 | 0 |
| home | 512 KiB | 0.37 | 0.447 | 0.266 | 0.60 | 0.26 to 0.27 | 0.27 | 2.16 | 0 |
| home | 1 MiB | 0.75 | 0.638 | 0.316 | 0.50 | 0.31 to 0.33 | 0.33 | 1.66 | 0 |
| home | 2 MiB | 1.49 | 0.874 | 0.486 | 0.56 | 0.49 to 0.49 | 0.50 | 1.43 | 0 |
| home | 4 MiB | 2.98 | 1.357 | 0.766 | 0.56 | 0.76 to 0.77 | 0.78 | 1.30 | 0 |
| a fifth at 1 Gbps | 128 KiB | 0.09 | 0.230 | 0.180 | 0.78 | 0.17 to 0.20 | 0.21 | 4.46 | 0 |
| a fifth at 1 Gbps | 512 KiB | 0.37 | 0.335 | 0.220 | 0.66 | 0.22 to 0.24 | 0.24 | 2.47 | 0 |
| a fifth at 1 Gbps | 1 MiB | 0.75 | 0.449 | 0.256 | 0.57 | 0.25 to 0.29 | 0.29 | 2.04 | 0 |
| a fifth at 1 Gbps | 2 MiB | 1.49 | 0.622 | 0.330 | 0.53 | 0.32 to 0.37 | 0.37 | 1.69 | 0 |
| a fifth at 1 Gbps | 4 MiB | 2.98 | 0.883 | 0.498 | 0.56 | 0.50 to 0.54 | 0.54 | 1.48 | 0 |

These are two simulators, each run by the author of its protocol, so the ratio is a guide and not a measurement. They differ:

- **Swell knows every validator, and picks its peers**, partly by their distance. SEACAST has 16 random connections. With 70, it takes 0.63 and 0.41 s at 1 MiB.
- **Swell spends bytes on small blocks.** At 128 KiB a node downloads 3.6 to 4.5 times the block, counting 6 s of all traffic. At 1 MiB at home it is 1.66 against SEACAST's 1.83.
- SEACAST's figures are of real Prysm and QUIC code in virtual time. Swell's simulator runs the real protocol over [a model of QUIC](../docs/simulator.md#what-is-stood-in-for-in-every-run), with no stream's congestion control to wait for.
- SEACAST's clock stops at enough chunks, and coding and proofs are free. Swell's includes coding, checks and HTTP at both ends.
- Their delays vary by 20% from pair to pair, and their uplinks are like fq_codel. Ours are the same matrix without that, and drop-tail.
- Swell is told no rates, and has 30 s to measure them. They have ten seeds, and we three.
- SEACAST also delivers samples of a block, which Swell cannot. The figures at 128 KiB and 4 MiB are its tuned ones; tuned at 1 MiB it takes 0.605 s at home.

## Not tried

- Cubic. This kernel allows only Reno and BBR as a namespace's default.
- commonware's other codes, and its consensus around the engine.
- Gossipsub's partial-messages extension, or erasure coding on top of gossipsub or BitTorrent. Each needs a
  protocol of our own, which would then be what was measured.
- Tuning `gossipsub-whole` again, or `libtorrent-primed` on full-blocks' links, where it took 3.14 s (busy).
- Crashes and liars.

## The first comparison, without delay

### The result

Real, on one 32-core machine, from `bench/peers/run compare --record --links L --systems S`: seed 1, one
run of four blocks for each row, so p99 is close to the worst block. The peers' rows were taken over 20
minutes, some two or three at a time, on a machine that was busy with other work. Swell's were taken
later, of commit 2d36d4a, on a quiet one.

| links | system | hosts | blocks | p50 s | p99 s | max s | undelivered | download | proposer up | machine's CPU | Swell's p99 / this |
|---|---|---|---|---|---|---|---|---|---|---|---|
| brief | swell | 100 | 4 | 1.83 | 1.86 | 1.86 | 0 | 1.12 | 1.19 | not saturated |  |
| brief | libtorrent-primed | 100 | 4 | 2.35 | 2.43 | 2.47 | 0 | 1.15 | 1.50 | 78% | 0.77 |
| brief | libtorrent | 100 | 4 | 3.26 | 3.71 | 3.76 | 0 | 1.14 | 2.11 | 51% | 0.50 |
| brief | gossipsub-pieces | 100 | 4 | 4.53 | 4.99 | 5.00 | 0 | 1.84 | 3.43 | 72% | 0.37 |
| brief | gossipsub-whole | 100 | 4 | 18.08 | 26.07 | 27.10 | 0 | 2.30 | 4.19 | 65% | 0.07 |
| brief-loss | swell | 100 | 4 | 1.96 | 2.00 | 2.00 | 0 | 1.13 | 1.27 | not saturated |  |
| brief-loss | libtorrent-primed | 100 | 4 | 2.54 | 2.64 | 2.66 | 0 | 1.16 | 1.61 | 85% | 0.76 |
| brief-loss | libtorrent | 100 | 4 | 3.31 | 3.95 | 4.81 | 0 | 1.14 | 2.01 | 85% | 0.51 |
| brief-loss | gossipsub-pieces | 100 | 4 | 4.52 | 4.96 | 4.98 | 0 | 1.82 | 3.41 | 98% | 0.40 |
| brief-loss | gossipsub-whole | 100 | 4 | 20.87 | 29.87 | 30.71 | 0 | 2.26 | 4.43 | 65% | 0.07 |
| full-blocks | swell | 64 | 4 | 1.49 | 1.67 | 1.67 | 0 | 1.14 | 2.27 | saturated |  |
| full-blocks | libtorrent-primed | 64 | 4 | 1.42 | 1.55 | 1.57 | 0 | 1.08 | 1.24 | 92% | 1.08 |
| full-blocks | libtorrent | 64 | 4 | 1.42 | 1.80 | 1.85 | 0 | 1.08 | 1.65 | 76% | 0.93 |
| full-blocks | gossipsub-pieces | 64 | 4 | 3.25 | 3.47 | 3.74 | 0 | 1.62 | 3.90 | 77% | 0.48 |
| full-blocks | gossipsub-whole | 64 | 4 | 7.22 | 12.90 | 13.44 | 0 | 2.16 | 4.29 | 61% | 0.13 |
| full-blocks-loss | swell | 64 | 4 | 1.50 | 1.74 | 1.75 | 0 | 1.15 | 2.35 | not saturated |  |
| full-blocks-loss | libtorrent-primed | 64 | 4 | 1.51 | 1.65 | 1.66 | 0 | 1.08 | 1.43 | 95% | 1.06 |
| full-blocks-loss | libtorrent | 64 | 4 | 1.54 | 1.97 | 2.00 | 0 | 1.08 | 1.74 | 98% | 0.88 |
| full-blocks-loss | gossipsub-pieces | 64 | 4 | 2.56 | 4.61 | 4.61 | 0 | 1.36 | 3.66 | 75% | 0.38 |
| full-blocks-loss | gossipsub-whole | 64 | 4 | 11.34 | 18.51 | 18.96 | 0 | 2.15 | 4.53 | 71% | 0.09 |

What it shows:

- On brief's links Swell takes half the time of the best peer that a chain could run, and meets
  its target of 0.6. Against primed BitTorrent it takes 0.77, and nothing could take 0.6: that would
  be 1.46 s, and the block needs 1.6 s to cross one link.
- **On full-blocks' links, primed BitTorrent is faster than Swell**, and the ordinary one is close. Its
  proposer sends at most 1.2 to 1.7 blocks, and Swell's 2.3. Swell's time also includes coding and HTTP,
  and with no delay BitTorrent's requests cost nothing. We have not separated these causes.
- Beside the peers, on the busy machine, commit ea8b777 took 1.95, 2.08, 2.08 and 2.06 s, and lost to both
  BitTorrents on full-blocks. Some of Swell's gain since is the quiet machine, which the peers did not get.
- On brief's links that matters little. In one later run of all four on a quiet machine, at f1eedc2, Swell
  took 1.87 s, libtorrent 3.67, primed 2.46 and gossipsub in pieces 4.76.
- 5% loss costs BitTorrent 6 to 9%. With round trips this short, TCP mends a loss almost for nothing.
- Gossipsub is bound by its duplicates, and as one message also by storing and forwarding.

Our first guess was too kind to us. A quick trial before the design had libtorrent at 3.9 s (5.0 with
loss), gossipsub in pieces at 12.4 s and whole at 72.6 s.

### How libtorrent was tuned

All real, from `bench/peers/run tune SYSTEM LINKS --hosts N VARIATION...`, with two blocks. Figures are p99
in seconds. The machine was shared and often saturated: the same settings gave 2.4, 2.7 and 5.0 s in
three batches. So compare only within a row, and take differences under 15% as noise. Each row
is one batch, with what was best so far as its base.

| links, hosts | base | tried |
|---|---|---|
| brief, 30 | 16 KiB pieces, 16 neighbours, no choking, BBR, connected ahead: 6.8 | not connected ahead 6.0; the seed adds its pieces to a live torrent 7.5; uTP 8.2; `max_out_request_queue` 2: 6.1; super-seeding 13.5 |
| brief, 30 | the seed serves 4 peers: 5.1 | 8 neighbours 5.9; 4 unchoke slots 6.1; 50 ms tick 6.6 |
| brief, 30 | and 8 neighbours: 6.6 | 4 neighbours 6.1, 29 of them 8.2; 64 KiB pieces 7.3; Reno 7.5; upload limited to 90% of the link 7.7; small send buffers 6.6; no redundant HAVEs 5.8; `whole_pieces_threshold` 0: 5.4; loose end game 8.2; a seed with one peer, over 9 |
| brief, 30 | and **advertise a request queue of 2**: 4.5 | queue of 1: 4.3, of 4: 4.9; seed serves 2: 6.9, or 8: 5.0; 4 neighbours 3.5, 14 of them 4.6; rarest first from the start 3.3; Reno 3.5; not connected ahead 3.5; 20 ms tick 3.4; suggest mode 3.4; **primed super-seed with 12 peers 2.7**, with 4: 3.4 |
| brief, 30 | primed, 20 ms least retransmission timeout: 2.36 | Reno 2.30. With Reno: 6 neighbours 2.31; seed serves 8: 2.35, or 18: 2.32; queue of 1: 2.32; 20 ms tick 2.30; 8 unchoke slots 2.45 |
| brief, 5% loss, 30 | primed, BBR, usual timeout: 4.6 | Reno 3.1; **20 ms least timeout 2.6**; uTP, over 10; 16 neighbours 3.3; seed serves 24: 2.9; queue of 4: 3.5; loose end game 3.0; no super-seed 4.0 |
| brief, 30 | not primed, 6 neighbours, the seed's 4 peers connected to each other: 3.5 | **not connected to each other 2.9**; seed serves 2, 3 or 6: 3.3, 3.4, 3.4; 4 neighbours 3.1, 10 of them 3.6; connected ahead 3.4 |
| full-blocks, 24 | primed, 64 KiB pieces, queue of 8, BBR: 2.05 | **Reno 1.46**; 16 KiB pieces 3.3 (1.87 with a queue of 2); 256 KiB 2.2; queue of 500: 2.2; 16 neighbours 1.59; seed serves 6: 1.63; no super-seed 1.72 |

What limits BitTorrent here is the seed. Its uplink was full from start to end, sending pieces that
it had sent already, because several peers ask for the same piece before any of them has it. Short
request queues and few peers cut that to about 2 blocks. Super-seeding cuts it to 1.5.

Three things misled us, and libtorrent's peer log showed each:

- `max_out_request_queue` does nothing between two libtorrents. Each replaces it with the other's
  `max_allowed_in_request_queue`. Setting that one took about 6 s to under 4.
- `connect_peer` waits for the next whole second. Peers listed when the torrent is added are dialled
  at once.
- Super-seeding looked like the worst setting, and is the best. In 2.1.1 and in 2.0.15, as we drive
  them, a super-seed offers a new peer nothing at first; in 2.1.1 we timed that at about 10 s. We let
  it pass before the clock starts, and call that row *primed*. No chain has its block 12 s early,
  but the wait looks like a quirk and not a law, so a patched libtorrent might come close.

### How gossipsub was tuned

Likewise. A mesh is given as its least, usual and greatest degree. Flood publishing is off and
IDONTWANT on unless said, connections and meshes are made beforehand, and queue timeouts are raised
so that nothing is dropped for being slow. "Over" means that some receiver had not got the block by then.

| links, hosts | base | tried |
|---|---|---|
| brief, 30 | 16 KiB pieces, one topic, mesh 6/8/12, TCP with BBR: 9.2 (one block) | **16 topics, mesh 2/3/4: 5.6**; mesh 0/1/1 and pulling with IWANT every 100 ms: 9.0 |
| brief, 30 | 16 topics, mesh 2/3/4: 8.4 | QUIC 9.0; no IDONTWANT 8.3, with 15% more bytes; `tcp_notsent_lowat` 9.4 |
| brief, 30 | mesh 2/2/3: 8.7 | 64 topics 8.8; 4 KiB pieces 9.6; 64 KiB 8.5; paced publishing 10.0; Reno 8.2; mesh 1/1/2 and pulling 7.9; no IHAVE, over 10 |
| brief, 30 | mesh 0/1/1 and pulling: 9.2 | four other ways of pulling, 7.8 to over 10; mesh 3/3/3: 5.7; 2/2/4: 5.8; 2/3/4 on one topic 6.4; **2/3/4 without IHAVE 5.3** |
| brief, 30 | mesh 2/3/4 without IHAVE (saturated machine) | flood publishing, over 10; mesh 2/2/4, over 10, but 5.8 with IHAVE to one peer; Reno 5.2 |
| brief, 5% loss, 30 | the same: 4.8 | Reno 5.1; QUIC 5.6; 20 ms least timeout 5.2; **IHAVE to one peer, once: 4.95**; that with mesh 2/2/4: 5.1 |
| full-blocks, 24 | the same, 64 KiB pieces: 4.1 | 16 KiB 4.3; 256 KiB 4.3; Reno 3.95; `tcp_notsent_lowat` 3.9; **mesh 2/2/4, IHAVE to one peer: 2.9** |
| brief, 30, one block | whole, mesh 6/8/12, no IHAVE: 33.7 | 3/4/5: 22.8; 2/3/4: 23.2, with IHAVE 26.8; 2/2/4: 30.0; pulling 23.7 |
| brief, 30, one block | whole, mesh 3/4/5, BBR: 21.5 | **Reno 18.0**; QUIC 17.6; no IDONTWANT 21.1; mesh 2/3/4: 20.5, with Reno 19.4, with QUIC 21.1 |

The proposer sends every piece to its whole mesh, so degree 3 costs three times the floor: 4.8 s on
brief's links, which is what we measured. Degree 2 makes chains and closed rings, which only IHAVE
rescues. We kept a little IHAVE for that reason, although it was no faster. Meshes this thin would
not survive a crash or a liar, and no real network should use them.

They are fragile even here. At 64 hosts without loss, mesh 2/2/4 left 5 of 252 pairs undelivered
after 90 s, so that row uses 2/3/4. With loss, 2/2/4 delivered everything, and a run with 2/3/4 had not
ended when we stopped it after 150 s. Each row gives the better of the two, and a repeat may well lose pairs.
