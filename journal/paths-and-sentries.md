# Several paths, and sentries

**Problem.** A link was one pair of addresses. With a backbone and a public link, the backbone carried nothing, and a failover took 17 s. A node that could reach only its own sentries was never ready.

**Decision.** A link stays one QUIC connection, and its paths lie beneath it. A sentry is one end of a path, so the same checks handle a cut backbone and a dead or flooded sentry.

## Options

Only the chosen designs were built. The reasons are from reading and counting.

| question | chosen | rejected |
|---|---|---|
| what a second path is | another pair of addresses, which QUIC is shown as the first | A second connection looks like a twin, so each rule about twins would need an exception. quinn 0.11 lets only the dialler move, and keeps no second path checked. iroh hides paths beneath quinn too, but brings its own endpoint and runtime |
| when the path in use is checked | when a packet has had no reply, after each 96 packets, and every 10 s | Four checks a second on 300 links are 1.6 Mbps each way, and eight times what a capped proposer may spend |
| how a clone is kept out | every answer must show the newest token of the path in use | A token only at the join would keep a path that a clone takes over later |
| which addresses are tried | those that a rationed probe has proved, and those from which the peer checks | Trying all of a record would pass the ration by, which protects a victim |
| how a sentry names the peer | its address in a header of 7 or 19 bytes, which fits what chunks leave of an MTU of 1,500 | A port for each peer needs hundreds of open ports. coturn needs a shared secret, gives a random port where the roster needs a fixed one, and passes no dial that was not permitted beforehand |
| twins behind one sentry | one has the sentry's port, and each other a port of its own | At one address, peers would take each twin's dial for a restart, and they would take the links from each other without end |
| who resolves peers' names | the sentries | A validator's name server would see the hidden node's resolver |

Two leaks were found by reading. A claim for a grant has a four-byte hash of the sender's address, which is easy to reverse, so a hidden node sends a constant. Probes and `doctor` had sockets of their own.

## Measured

Real processes of the test build, on three cores of a busy host, so the calm times are those of the CPU. The cases are the nightly ones in `tests/regressions/operation`: `test_paths.py` and `test_sentries.py`.
Times are seconds from the publish call until the last node has the bytes.

| case | calm | with the fault | blocks |
|---|--:|--:|--:|
| four nodes, 1 MB, the backbone cut during or just before the block | 0.12 to 0.20 | 0.42 to 0.84 | 8 |
| the same with 16 MB | 0.53 to 1.38 | 0.57 to 1.57 | 8 |
| seven nodes at 500 Mbps, 16 MB, one of the proposer's sentries killed | 1.6 to 2.3 | 1.7 to 2.2 | 2 |
| the same, with two cases at once and a lower priority, which failed the limit of 3 s | 3.0 to 5.2 | 3.7 to 4.6 | 2 |
| the same, when a sentry's link loses 60% | 1.9 to 2.5 | 1.8 to 2.1 | 2 |
| 40 nodes at 10 Mbps, 300 kB, a sentry killed. The links were spread 18 to 21, and none was lost | 0.6 to 1.0 | 1.2 | 1 |

At 200 Mbps the median for 16 MB was 2.01 s without sentries and 1.69 s with them, so their cost is below the noise. At the lower priority it was 2.41 s and 2.99 s, which failed the limit of 10%: the sentries took their share of the same cores.

## Floods

`test_floods.py` sends one node each kind of packet. The costs are the process's CPU time in microseconds, at 32,000 to 47,000 packets a second, and include the kernel's read and the waking.
The two columns are single runs under different loads, so compare each figure with the junk in its own column.

| kind | rejected by | before | after | 16 MB at 500 Mbps of it, in s |
|---|---|--:|--:|--:|
| no flood | | | | 1.03 |
| junk of 50 bytes | its first bytes, or its address | 2.8 | 5.1 | 0.94 and 2.11, at a third of that rate or less |
| junk of 1,400 bytes | the same | 3.5 | 5.1 | 1.14 |
| a QUIC packet of no connection | its identifier | 4.4 | 6.4 | 0.85 |
| junk from a peer's address | its number, or its identifier | 3.5 | 4.9 | 0.78 |
| a forged burst | its tag | 3.1 | 4.4 | 0.74 |
| a replayed burst | its age, or the window | 2.8 | 4.4 | 0.73 |
| a replayed QUIC packet | QUIC | 3.4 | 5.6 | 1.01, at 70% of that rate |
| a forged handshake | the budget for reading first packets | **8.6** | 6.1 | 0.66 |
| a replayed handshake | the same, or its connection | 3.4 | 5.5 | 0.89 |

Only forged handshakes stood out, at 2.5 times the junk, since quinn derives keys before the gate is asked. The gate now decides from the identifier alone, and they cost 1.2 times the junk.
A pass shows in that identifier, and a Retry's identifier now has a tag of the dialler's address, so neither kind of dial competes with the flood.

The rest is the cost of receiving a packet at all. Half a gigabit of the shortest is 540,000 a second, and the socket overflowed at less, with the senders on the same cores.
Only the kernel could drop those more cheaply, by a socket filter with the links' addresses that is attached during a flood. That was not built.

## What went wrong

- **A path that had been lossy for minutes came back late.** One end had forgotten it, joined it again, and did not say so until its next check. A path that joins is now checked once more at once.

## Left open

- A node has one estimate of its rates, whichever links carry its traffic.
- A hidden node trusts the source address of its sentries' datagrams, and they trust its, as TURN's channels do. One who knows the hidden address can forge either, and gains no more than by flooding it.
- A peer with a link can send junk through a sentry, and so can one who forges that peer's address. Only the node has the keys to tell.
- Nothing was run with more than 40 nodes, or on real processes with a long round trip. A capped proposer affords about 300 checks a second, so hundreds of links may take seconds to move during its turn.
- A move in a large set is [as slow as it was](address-records.md#left-open).
