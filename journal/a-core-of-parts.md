# A core of parts

**Decision.** The protocol is twelve parts with private state, and a router. A part may read another, and
changes it only by raising a signal. We rewrote the core in one step. [ARCHITECTURE.md](../ARCHITECTURE.md)
has the result.

## The problem

`Swarm` was one object spread over 11 files, and any method could change any field. A reviewer switched off
seven of its mechanisms, and all 44 of the crate's tests still passed. Worse, the same review found bugs that
118,715 seeds had not, and each lay between two files that had different ideas of one piece of state:

- A transfer looked its lanes up in "the epoch of its slot". An epoch announced later changed the answer under it,
  and all 16 nodes of a network aborted.
- Three mechanisms fetched chunks (watch, repair and catch-up), each with its own timers and its own dials. Blocks
  that nobody had made a node dial the whole roster.
- Every kind of traffic was charged to one ledger, so whatever a peer could provoke came out of the block's seeds.

## Options

| | for | against |
|---|---|---|
| Move methods into modules, one at a time | always green | it keeps the shared state, which is the problem |
| Parts that call each other through `&mut` | plain call stacks | each part would need most of the others: the old object by another name |
| An actor and a queue for each part | real isolation | a queue on every chunk's path, and order becomes hard to test |
| **Parts that read each other, and write by signals** | the borrow checker enforces it, and a test needs one part | a signal's effect is found in the router, not at the call |

Only the last was built. Chunks do not travel by signal: `egress` says which class may go, and the router pulls one piece
from `blocks`. So nothing is queued for a peer, and a `Stop` takes effect at once.

## What changed in the protocol

**A header names its signer.** It used to be checked against the slot's proposer, which depends on the epochs that a node
has been told. So two honest nodes could each take the other's header for a forgery. Now a forgery is a header that its own
key did not sign, which every node judges alike. A header from the wrong proposer is refused, and is no offence. A live block
keeps hold of the epoch that it began in. A block that loses its slot to a new epoch can still be fetched by its root.

**A refusal is said aloud.** The review saw one lagging node of four cost the others 3 blocks of 12, and did not find why.
The laggard's link acknowledged the seeds, its catalog dropped the header as being from the future, and the proposer took those
chunks as placed. Now it answers `Refuse`, and the seeds go elsewhere. That was not enough: see the search, below. A node
whose slot is far behind its peers' no longer says that it is ready.

**One fetcher.** It follows the lanes while a block is live, and asks for chunks by name when it stalls or is old. It finds
holders with `Watch`, which a peer answers whenever it gains chunks. A block that nobody has therefore costs one message on each
link, and no timer. Dials for all such blocks share one budget. It was as good as the three that it replaced, so we kept it.

**The cap is split in advance.** Seeds have their allowance, and all else has a token bucket. See
[the upload cap](the-upload-cap.md#splitting-it-in-advance).

**The overlay does not use the roster's rates.** Lanes were dealt so that their declared uplinks balanced, which gave a false
declaration power over everybody's routes. Now the deal uses the seed and the regions, and each node weighs the lanes by what its contacts
report. This cost nothing that we could measure.

## Before and after

Simulated p99 in seconds, with true rates declared, just after the rewrite and before [links were measured](measuring-links.md):

| | a64efa2 | the new core |
|---|--:|--:|
| `brief` | 1.818 | 1.821 |
| `brief-storm` | 1.956 | 1.955 |
| `scaled` | 1.575 | 1.579 |
| `scaled-storm` | 1.703 | 1.691 |

[Ablations](ablations.md) has the counts of lines and constants, and what each tuning value is worth.

## What the new tests and the search found in it

A rewrite has bugs of its own. Tests of single parts found five at once that whole networks had not, such as two peers with full
queues that declined each other's messages for ever. Reading the code in order to specify it found a way for a peer to abort a
node that had just restarted. [The wide search](wider-search.md) then failed 11 of 20,800 seeds, and more as those were mended:

| what was wrong in general | how it showed | the fix |
|---|---|---|
| One entry could waste over half of the allowance | a near laggard got 1.2 k chunks before its refusal came back | at most k chunks to an entry, and k/2 in a round trip |
| A debt was kept in time, not in bytes | a burst on a new link, priced at the least grant, stopped that link for 4.4 s | a new grant reprices the debt |
| Only members made links | a former validator could fetch nothing once its links had closed | an outsider keeps four |
| A lane was judged only on the last 0.6 s | a small block ended, the lane no longer seemed to lag, and the answers to its queries were ignored | it is judged since its source took over, too |
| The longest wait between dials ignored the dial's own timeout | 12 s without a link after a partition | 4 s |

**Wrong guesses.** We blamed the 4.4 s on held acknowledgements, and then on the restart cap. And we spent some time looking for a
leak in the proposer's cap, which seemed to be broken by 0.2 to 2.5% under a flood of requests. The checker had reported more bytes than the proposer's
link had carried: it counted each message about the block twice.

**Left.** At `64efd41`, 11 of 19,900 seeds broke a promise of time, and none one of safety. One was [reordering taken for loss](estimator-a.md#reordering-is-not-loss), since mended. Seeds
4926, 8917, 2005614, 4000143 and 4000967 were [traced later](late-blocks-traced.md). The other five (2000545, 2001356, 2005866, 2005921 and 2008966) are alike. Of four or five validators, one is away or lags, one lies, and
few honest receivers are left. Liar and receiver accuse each other, so the proposer must give each k chunks. With proofs and loss, that is all of its cap.
The block comes when the allowance is renewed, after 6.2 s, and in one of them only after 18 s. All five pass since [the first hop was rebuilt](the-first-hop.md).
