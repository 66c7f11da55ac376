# Swell beside gossipsub and BitTorrent

## The problem

A win over a peer on its default settings says nothing. So each peer got the best settings that we
could find for each scenario, on the links that Swell's testnet uses, and every doubt in the measure
went its way. [bench/peers/README.md](../bench/peers/README.md) describes the method. There is no delay on these
links, for any system.

## The result

Real, on one 32-core machine, from `bench/peers/run compare --record --links L --systems S`: seed 1, one
run of four blocks for each row, so p99 is close to the worst block. The peers' rows were taken over 20
minutes, some two or three at a time, on a machine that was busy with other work. Swell's were taken
later, of commit 2d36d4a, on a quiet one. `bench/peers/run table` prints the latest figures.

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

## How libtorrent was tuned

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

## How gossipsub was tuned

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

## Not tried

- Cubic. This kernel allows only Reno and BBR as a namespace's default.
- Gossipsub's partial-messages extension, or erasure coding on top of either peer. Both need a
  protocol of our own, which would then be what was measured.
- Separate settings for the whole block on full-blocks' links: it uses those found on brief's.
- Crashes, liars and delay.
