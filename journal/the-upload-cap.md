# Keeping the proposer under its cap

## The problem

For a 16 MB block the cap is easy: the seeds are nearly all of it, and a ledger stops them. A small
block's cap is mostly its fixed 256 kB, and that is about 90 handshakes. Anything that the node does in
those 6 s can use it up, and then either promise 4 breaks or the block is starved. The
[search over seeds](simulator.md) kept finding new ways. Figures are simulated unless it says otherwise.

## What spent it

| found by | what it was | sent, against the bound | what we did |
|---|---|--:|---|
| seed 1000136 | the proposer was killed, restarted, and linked to 200 peers with no ledger | 830 kB, 274 kB | a node that finds a recent header of its own rejoins on 128 kB |
| seed 18725 | banned liars dialled again and again, and each got a handshake | 376 kB, 374 kB | the ledger limits incoming handshakes too; at the cap, strangers get no answer |
| seed 85289 | a cut-off proposer took its link for slow, forgave itself those bytes, and spent them on askers | 464 kB, 365 kB | askers get nothing from forgiveness, nor the last 128 kB of a small block's cap |
| seed 1000260 | handshakes, and answers about an earlier slot's equivocation, took the allowance before the seeds | no block | seeds may draw on the reserve if they were not what spent the rest |
| seed 1000196 | with 270 links, the reserve for them was half of the cap, and liars took much of the rest | no block | seeds may draw on the reserve until every piece could have gone once |
| [the conformance suite](conformance.md), on real processes | a restarted proposer was given the same bytes again, and seeded them again | 1,109 kB, 976 kB | it seeks receipts, and holds its seeds until the window is over |
| slots of 0.125 s | each block paid for the control traffic of all 48 in its window | [see the soak](soak.md#why-that-run-failed-p4) | control is counted against the block that it is about |

**Wrong guesses.** We blamed 18725 on QUIC's acknowledgements, and 1000136 on searches for a missing
block. Both guesses were made from totals. The scenario of 1000136 says in its second block that the
proposer dies and is back in 3 s.

## A proposer that restarts

| option | |
|---|---|
| write the ledger to disk ahead of spending | exact, but puts syncs on the seeds' path, and an emptied disk forgets anyway |
| stay away until the window is over | adds 6 s to nearly every restart in a small network with short slots |
| keep half of the 256 kB back from every block | exact, but in a large network every small block's proposer would be muted, for a rare crash |
| **assume that the first life left half** | chosen |

So the bound can still be passed by a proposer that has spent more than half of the fixed costs on
control, and restarts at once; or whose disk lost its header, so that it dials before it knows. Seeds
have shown neither. The price is that a block which is published again after a crash is up to 6 s late,
even if none of it had got out.

## Whose control traffic is it?

At first all of it counted against every open ledger, which seemed the safe side. It was not: a
proposer at its cap falls silent, and with 48 blocks in the window every proposer did, until the network
stopped. Exempting crowded windows cured that and left the cap broken (`c0ee424`). Now a packet of
messages belongs to the block that they name, and a bare acknowledgement to the block of the packet
that it answers. What names no block in memory is *upkeep*, and still counts against every cap.

## Splitting it in advance

All of the above was one ledger with exceptions, and each row of the first table added one. A review then found the general form of
the fault: anything that a peer can provoke was paid from the same purse as the seeds. One key that asked questions about the path made a proposer send
13 times its block, and took the block to 7 s.

| option | |
|---|---|
| more reserves and exceptions | each needs a seed to find it |
| a budget for each peer | a third of 1,000 peers, with even one header each, is more than a small block's cap |
| **two accounts, fixed in advance** | neither can starve the other, and the proof is one sum |

Now a block's pieces have an allowance, and everything else comes from one token bucket of 44 kB, and 21 kB a second plus a 200th of the block.
[The sum](../docs/guarantees.md) is under the cap. The more a peer has lately been sent, the fuller the bucket must be before it gets more.
So greedy peers share the rate, and a modest one always finds tokens. The reserves, the forgiveness and the ledger's other exceptions are gone.

**What it costs.** A 2 MB block may spend 2.27 times its size on pieces, where the old ledger allowed nearly 2.4 in a quiet network. Sending every piece once
takes 2.18. A block that has used its allowance may borrow overhead that nobody has wanted.

**What failed first.** We held every starting node to the cap for 6 s, in case its last life had just published. That slowed every restart. Now its peers'
answers to `Sync` lift the cap, unless they show a recent header of its own. And when all greedy peers needed the same level in the bucket, the one with the lowest
number won every time.

The headers for 128 entries were at first overhead like any other. With slots of 0.4 s, a report to 200 peers could take half of the bucket in the same instant, and
seeds then waited for their headers: 0.66 s for one block of `fast-rounds`, simulated. Now the block pays for them, and the worst of 24 seeds is 0.29 s.

## Many blocks in one window

The block paid for those headers by handing 240 bytes to the bucket, and the proof said that this changed no sum. That holds for one block. With several in a
window, the later blocks' bytes raise the bucket that the first is judged by. A review broke the bound by 6.5% with honest nodes, and one proposer
with 48 blocks of 100 kB in 6 s breaks it by 38%. The checker was right: the node itself counted those bytes as upkeep, which belongs to every block.

Figures are the median delivery in seconds, simulated: those 48 blocks among 48 validators, and blocks of 667 kB every 250 ms among 140 (seeds 2 and 3).

| option | bound | 100 kB | 667 kB |
|---|---|--:|--:|
| the block hands bytes to the bucket | broken | 0.24 | 0.27, 0.25 |
| the block pays for the header, which still waits for the bucket | held | 0.45 | |
| the same, but it waits only until the bucket is half full | held | 0.32 | 0.36, 0.48 |
| **the block pays for that whole packet, which does not wait** | held | 0.24 | 0.26, 0.24 |

**Wrong guess:** that a bucket which no longer paid for headers would have room for them. Receipts and their acknowledgements for so many blocks want
twice its rate, so it is always short. With the last option they travel in the header's packet. An entry can fill that packet, but it could already
cost the block as much by losing one seed.

## When the cap ends

A block used to get a new allowance every 6.2 s. The promise covers only the first, and the search found three ways in which the later ones broke promises:

- Six followers of a proposer shared each allowance, and none had the block in 12 s (seed 7000485).
- Eight validators asked a block's only holder for k chunks each, and shared two allowances likewise (7000629).
- A restarted proposer, with a guess for its uplink, lost a whole allowance in its router (7002355).

We first exempted followers alone. The other two showed that the renewal itself was wrong. It protected nothing: any other holder serves the same block without limit, as a scavenger.
So the allowance now ends, and its renewal and the slower pace after a restart are gone. Publishing the block again opens a new one.
`attack-third-100` moved by -15 ± 41 ms (simulated, six paired seeds).
