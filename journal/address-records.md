# Address records

**Problem.** A validator was one address for an epoch. One that moved could still dial out, but two that had both moved never met. After four of seven had moved, none of the four was ready.

**Decision.** A node signs a record of its addresses. The rest follows from one rule: *a node dials an address, or passes its record on, only after its own handshake with the key there.*
The usual move costs no extra handshake, since the mover's own dial leaves from the address that it advertises. Otherwise a rationed probe supplies one.

## Options

Only the chosen designs were built. The figures in this table are estimates for 2,000 validators with 300 links each, and records of 130 bytes.

| question | chosen | rejected |
|---|---|---|
| how records spread | each node shows its own, and asks for another only when it has lost that key. A request stands, so a dead peer costs 32 messages once | Flooding is 78 MB a node if all advertise, and four million handshakes to prove them. Polling 8 peers a second costs 20 kB/s for as long as 60 contacts are down |
| what a record holds | IP addresses. The signer looks up its own names | A name could be pointed at a victim after its handshake |
| how an unproven address is tried | a probe from another socket, which refunds its ration at once if it is answered | Real dials under a ration: each that finds none falls back to the roster's address and loses 2 s, so 50 movers in one /24 would take many rounds |
| what the ration is charged to | the /24 or /48, whichever key names it | A ration for each key grows with the number of attackers' keys |
| when a private address is dialled | if the operator, or over a third of the stake, uses such | Any one roster entry would let one validator open every node's private network |
| how a follower with no link asks | the server name of a handshake, answered in its close | A seat for the question would need state, and a private network has none for strangers |

Nothing is sent on a link until somebody has advertised, so no simulated run changed.

## Measured

Real processes on four busy cores, with an unoptimised build: `tests/run -rP tests/regressions/operation/test_moves.py`. Times are from the movers' start until all links are up, in one or two runs.

| case | seconds |
|---|--:|
| six of seven move at once | 2.9 to 3.0 |
| three, two, four and three of five move under load, one by a crash; with a follower | 3.0 to 4.7 |
| an empty disk, whose last record is a day ahead of its clock | 2.1 to 2.2 |
| two movers whose routers change their source ports | 2.0 |
| a follower's upstream, among four of seven | 3.7 to 4.7 |
| a follower's relay | 5.1 to 5.3 |
| three of four running nodes get other addresses, which their names follow | 3.8 |

Two seconds of each are the dial to the old address, which must time out first. A follower also pauses for 2 s before that dial.

A record that named a victim drew 20 probes in 30 s from the five nodes that its signer had reached: 100 datagrams. Nodes that started later never got it.

## What went wrong

- **A follower knew only the records of keys that it had lost.** Under load, the one validator that stayed put in the third wave had moved in the second, so every lookup went to a dead address. A follower now keeps requests open for 32 validators.
- **An answered probe only refunded itself.** When 90 of 140 moved into one /24, six lost probes spent each node's ration. A sample of 28 nodes was then stuck with 934 unproven records, and 26 links to movers where a restart gave 42. Each handshake now also pays for one failure. That left 53 unproven after 51 s, and 50 links.
- **Waiting for the grants before signing a record** would be the strictest reading of "only the active process". It deadlocks when most move, since the grants need a quorum, and that needs the records. The process now only waits until it would have heard a twin.
- **Followers' records caused probes and disk writes.** Any stranger can be a follower, so it could have spent a network's ration. They now stay in memory, and count only if the follower's own dial proves them.

## Left open

- **The 10 s are not shown for a large set.** With 140 processes on four cores, 90 movers were ready after 35 s in one run, and not all after 50 s in two, one of them since the mend above. A restart in place took 11 s. In that last run half of the probes failed.
  The likely causes, not told apart, are the CPU and the gate: a probe has no pass, and all came from one host. A probe inside the transport would have a pass, and could become the link, which halves the handshakes.
- An attacker that knows the /24 to which a validator will move can spend that network's ration. The mover's own dials still prove its address, unless a router rewrites them.
- The record's extension is signed and passed on, so a later release can mark addresses as relays without a feature.
