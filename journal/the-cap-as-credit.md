# The cap as a credit

## The problem

A proposer had [two fixed accounts](the-upload-cap.md#splitting-it-in-advance): an allowance for a block's pieces, and one bucket of about 21 kB/s for all its other traffic.
That bucket paid for answers about old blocks, and for all control about its own. In short slots the cap never ends, so three things took 6 s: a follower's copy of its upstream's block,
certificates for many small blocks, and a recent proposer's own requests. The checker had also found promise 4 broken on real processes, at 3.05 times the block.

## Why the last release broke promise 4

It was the meter. The cap binds for 6.2 s, and the harness means to read its counters at 6.0 s. On a saturated host it reads them later, and it takes the block's own count from a status call after that.
In a collapsed network many blocks have not spread by 6.2 s, so their proposers then seed them again at the speed of the link. The extra 0.65 MB take 10 to 50 ms.

These are runs of that release on `real/full-links`, on four busy cores:

| run | the latest reading | the most for a block of 1 MB | counters against the shaper |
|---|--:|--:|--:|
| two seeds, 396 blocks judged | 6.53 s | 2.38 MB | within 0.2% |
| 80 blocks, with the harness alone paused three times for 0.6 s | 7.01 s | **3.66 and 3.41 MB**, read at 6.83 and 7.01 s | within 0.01% |

The two blocks that broke the promise were the two that were read last. The record of the first report was not kept, so this shows a cause that gives the same symptom, and not that it was that run's.
A harness that is over 0.2 s late can still show it.

**Later code broke it in another way,** in 28 of 200 blocks: the node's counters were up to 7% from the shaper's. A pipelined turn held up to 2.3 MB between the two, and the meter compared them in mid-turn.
When it compared them between turns, less what is held, the same seed had at most 0.87%, and 2.35 MB.

## What a credit can and cannot do

The plan was that only a block's own bytes spend its credit, so that no window is needed. But the promise counts *all* that a proposer sends in 6 s, unless it belongs to another root.
So handshakes, reports of load and padding must be paid by every block of the last 6 s, and the window stays. What changed is who pays:

- A packet that names a block is booked to that block. If that is another's, or an old one, the cap does not hold it back.
- A packet about the node's own block is paid by that block alone, and not by all of the last 6 s.
- Once a block has spread, its unused allowance pays for upkeep. That replaces a rule by which allowances lent to the bucket under load.
- Every slot of a root also draws on the root's newest credit. That replaces the shutting of twins, and closes [N-conf4](bugs/bug-N-conf4-overlapping-allowances.md).

A wiped node with 1,200 small pins was ready after 87 s while it and their holder published every 0.5 s. Before this and other changes it took 32 s (real, one run each). That has since been [mended](late-blocks-under-load.md#nodes-that-return).

With the credits alone, the tests of N-core4, N-call2 and N-conf4 pass. Three mechanisms stay, because the proof needs them or a known attack returns without them:

| mechanism | without it |
|---|---|
| the wait after a crash | the new process could spend the credit again. Keeping the balance would put syncs on the seeds' path, and an old disk would still be wrong |
| referrals and portions after the 6 s | one key [draws 71 times the block](bugs/bug-T5-the-cap-ended-after-6-s.md) |
| rations | they bound a relay that alone has a draft, which has no credit |

## Many small blocks

48 rounds of 20 kB at once, among four real nodes; the slowest certificate of 384, one run each:

| code | s |
|---|--:|
| before | 2.5, and 6.3 in an earlier run |
| with credits alone | 6.4, 4.2 and 1.9 |
| with small blocks of far rounds going live | 0.43 and 0.36 |

**Wrong guess:** that their control was starved. Only rounds 16 to 30 were late. They are neither among a height's first 16 nor within 16 of its last, and two such blocks a second could go live.
Peers refused the others, their proposers spent the allowance on seeding them again, and the peers fetched them only when asked for receipts. A block whose allowance had gone by then waited for the cap to end.
Small blocks of such rounds now have a twentieth of the downlink. A burst of four seconds' worth let 600 failed rounds clog subscribers' links, so it is one second's, and a chain beyond round 256 has none.

## Followers

| option | |
|---|---|
| serve them from the credit | Seeds and one follower need 2.23 MB of a 1 MB block's 2.4, with no loss and no liar. Two followers cannot fit. By arithmetic; it is still the fallback |
| let them dial any validator | by default no validator has an open seat |
| **a deputy** | the upstream asks another validator to admit the follower, for the upstream's own blocks alone |

A follower of one of six real nodes had its 1 MB after 6.63 s without a deputy, and after 0.33 s with one.
At first the deputy was the nearer of two contacts. One slow validator then got three of eight followers, and with a block in every 150 ms they fell 2.2 s behind (simulated). The upstream now prefers a contact that has fewer of its followers.

## A slow disk

We [had held](bugs/bug-T7-honest-networks-pass-2-s.md) that a turn cannot be reserved ahead, since a restart then loses it. That cost need only be paid where the disk is slow, and only for the last second.
With syncs of 0.5 s the block took 2.17 s, and now takes 1.63 to 1.72 (simulated, six seeds of two blocks). A turn that comes without notice still waits for its sync.
**That let a key sign twice.** A host that ran alone with a slow disk reserved turns that it had no right to sign. Its next process took the last reservation for its last signature, and so did not wait for a twin that had signed since.
A node now reserves only a slot that it may sign, and the wait for a twin goes by the last root on record.

Telling a crash from a power cut by the kernel's boot id would have saved most such turns. We left that out: a disk can lose writes while its host stays up.

## The first call of `ahead`

A proposer of 100 kB among 400 sent 472,662 bytes of an allowed 470,400 (simulated). The promise counts from the client's first call, but the cap began 2 ms later, when the cache had taken the items.
Only trains waited in between, and 15 dials for the signer's inquiry left unpaid: 18.6 kB. The gap was old. It showed once a block's unused allowance could be spent on upkeep.
The call itself now begins the advance.

## A later block's headers

In a simulated overload (260 validators, 118% for 15 s), one proposer of 100 sent 834,882 bytes of an allowed 824,160. Its credit was spent, so its requests for receipts waited on every link.
It then published another block. The first control packet to each entry goes at once, at the cost of the new allowance, and it took the waiting requests along. The earlier credit ended 28 kB in debt.
Such a packet now waits while the credit of any other block that it names is in debt.
