# Upgrading one node at a time

## The problem

A thousand operators do not restart at the same moment. The first version could not be upgraded any other
way. Its wire version was part of the TLS handshake, so two releases refused each other. An unknown message
was malformed, and got its sender banned. And the same number was part of every signed statement, so a new
release would have taken the headers on its own disk for forgeries.

## What we did

| what changes | how it is rolled out | the other option |
|---|---|---|
| how a packet is written | a new wire version. Each connection uses the highest that both ends offer in ALPN | a version in every packet costs a byte of each, and the ends must still agree on what to send |
| a message that a peer may ignore | an optional message: a tag from 128 on, and a length | a length on every message would let a node skip one that it must obey, in silence |
| what is signed | statements have a version of their own, which is still 1 | signing once for each wire version would need the proposer to sign again for old blocks |

The rebuilt core changed the header and several messages. That made wire version 2. It does not speak version 1,
whose builds could not negotiate, and which no network ran.

## The test

    bench/upgrade/run.py

It builds the tree twice. A patch (both were removed with mixed releases, and are in `02005d91`) makes the second build speak versions 2
and 3. In version 3 all but the first byte of a packet is written backwards, so a packet that is read in the wrong
version is an offence. That build also sends every peer an optional message in every slot.

Sixteen real processes then carry a 2 MB block every 3 s, on emulated links of 25 to 125 Mbps with the world's
delays. One node is stopped every 2.5 s, and comes back as the new build. Then each is killed in turn, and comes
back as the old one. Each keeps its disk.

We chose a patch over a cargo feature, so that no release can contain the made-up version. The price is that the
patch must be renewed when the lines that it touches change.

## What it found

Real processes, in the dev profile, on a machine that was busy with other work. The second run was on `f5a3b7f`,
and the host's CPU was saturated during it. The control is the same commit with a broken patch, which writes
version 3 on every connection. It shows that the checks can fail.

| | first run | second run | control |
|---|--:|--:|--:|
| connections of the new build, in versions 2 and 3 | 229, 245 | 230, 245 | 1,822, 248 |
| optional messages that the old build skipped | 997 | 996 | 0 |
| bans; any offence causes one | 0 | 0 | 245 |
| pairs that were late or undelivered | 0 of 363 | 0 of 360 | 138 of 361 |
| delivery: p50, p99 and worst, in seconds; the floor is 0.64 | 0.78, 0.95, 1.04 | 0.79, 1.48, 1.49 | |
| acknowledged chunks that were read back, after the upgrade and after the way back | 3,136, all valid | 3,136, all valid | 2,996, all valid |
| certificates that both builds accept, of 32 | 32 | 32 | 26; the rest were not made in time |

A pair needs a validator that is up from 6 s before the block until 4 s after, so the nodes that were being
replaced are not in those figures. They got every block too. The slowest answer of any node that was up took
2.4 s in the first run, and 3.6 s in the second.

## What it does not show

- The disk format did not change. A release that changes it needs an empty directory.
- Version 3 has the same messages as version 2. A version that adds a message which must be obeyed will need the core
  to know each link's version. The driver tells it, but so far it only logs that.
- A change to the deal of lanes, or to the schedule, is not a matter for one connection. All nodes must make it
  at the same epoch, and nothing provides for that yet.
