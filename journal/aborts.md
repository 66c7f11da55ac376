# Aborts and stale answers

**Decision.** A signal is a request: the part that takes it decides, and asserts nothing about what its sender saw. The router
passes signals on after each message, header and held announcement. The fuzzer runs with limits small enough to meet.

## One validator could abort a node

It filled the node's memory with unfinished blocks of its own slots, and then sent the headers A, C and A in one message. A went
live and asked for its chunks to be read. C pushed it out. A went live and asked again. Both times it saw that no read was under
way, because the first request had not been routed. `custody` asserted that there is one read at a time.

Two things were wrong. The router promised to pass signals on "before the next input", and a list of headers is several inputs.
And `custody` asserted something that another part had checked, on a view that was old by then.

| option | why not, or why |
|---|---|
| Route after each header | It mends this case. The next loop in the router, or two requests from one call, would bring it back. |
| Route before every call on a part | It costs a line at every call, and does not cover two requests from one call. |
| Let blocks change `custody` directly | There would be no gap, and no separate parts either. |
| **The receiver decides, and lists are taken one by one** | No order of signals can abort. A second read or save is dropped, which can cost time only. |

The same shape was in five more places: two saves of one block; the announcements that are tried again when a slot begins; and
three signals that expected their block to be still in the catalog. And a forged header in a list did not end the list, so the rest
were taken from a peer that was about to be banned. `swarm/tests/batches.rs` has a test of each. On real processes, the attack
aborted 9e27627, and did nothing in two runs afterwards.

## Why neither the fuzzer nor the search had found it

The search has only the lab's liars, and none of them repeats a header or fills a node's memory. The fuzzer could send such a list,
but its blocks had 100 kB, in a memory of 192 MB and 128 blocks. **Nothing had ever been pushed out of memory there.**

We put the bug back, and widened the fuzzer step by step. Nothing in it names this attack. Each row has three runs from an empty
corpus, on a busy machine.

| added | inputs | found |
|---|--:|---|
| a ceiling on the bytes in memory; several messages in a packet | 475,000 in all | no |
| scripts that run to the end of the input; earlier steps again; three favourite blocks for each run | 210,000 in all | no |
| feedback on which effects one input has together | 297,000 in all | no |
| **a ceiling on the number of blocks too** | 16,000, 42,000 and 140,000 | all three, in 2, 4 and 15 minutes |
| the same without that feedback, two runs | 65,000 and 100,000 | the first |

With a limit on bytes alone, the bug needs three particular steps in order, of which none reaches new code. With room for one block,
it needs one. **We guessed wrong twice:** that a small memory was enough, and that the fuzzer lacked guidance. The feedback was not
shown to help, and is gone. The longer scripts stay, because a derived list ends at each item by the toss of a coin, so that random
bytes had made two steps on average. The lesson is to make every cap small in the fuzzer, and not only the one that comes to mind.

We put the bug back once more at `5538a18`, when the fuzzer had blobs too. One run of three found it, after 9,440 inputs, and the other two had not in 12 minutes. So
one short run is no proof of absence.

The wider fuzzer then found another abort within minutes. A block that had stopped being live kept the monitor of its lanes, and with it
an epoch that the node could forget. It takes a late epoch and a leap of about 100 slots, so no peer can cause it.

## A node that waited for itself

The conformance suite found a node that never published again, and said that it was ready. The thread that works on items held the cache's lock and waited for
the coding pool. It was itself a rayon thread, and those run their own pool's other jobs while they wait. One of these wanted the lock.

Plain threads would mend that, but a job's parallel loops would then spill into rayon's global pool, on every core and at full priority. So a crew keeps its pool, and
takes its jobs from a queue of its own. No job can now begin inside another, in any crew.

## Three answers that a late epoch or a restart made stale

Each kept a conclusion after its premise had changed. Each has a test that failed first.

- **A block that was held whole was called missing,** once a late epoch had given its slot to another key. The driver asked "is this
  its slot's block?" where it meant "do we know this root?". The same question decided whether a search was granted, how many
  clients could wait, and the `slot` of `/custody`. Only `/header` means the first question, and still asks it. On real processes,
  four nodes of four answered 404 before, and 200 after.
- **A certificate outlived its stakes.** Publishing again gave the old one, which no longer verified. Now a new epoch voids the
  certificates of its slots, and the receipts are weighed again. The fuzzer had accepted a certificate that was good in *any* epoch.
- **A node whose chain drives the slots restarted at its newest block's slot,** which can be early by the leeway, and then ignored the
  chain for going back. We kept the guess, because a lower one would refuse the next block until the chain spoke. The chain's first word
  now puts it right. Until then, with slots of 600 ms or less, such a node may leave out a few of its oldest slots.
