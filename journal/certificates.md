# What a certificate proves

**Decision.** Every node that has a verdict syncs k chunks of the block. A certificate is receipts for
k chunks each, from validators with over a third of the stake. The archive is gone.
[The proof](../docs/guarantees.md#why-a-certificate-is-enough) has four lines.

## The problem

A node used to keep only its lane. A certificate was a set of lane receipts with a *margin*: how many
signers could fail with k distinct chunks left. The default was an eighth of the validators, and 16 at
most. But the threat model allows a third to lie, and the certificate took no account of stake.

A review broke it twice. In the simulator, with 250 validators, a third linked to the proposer, became
its entries, withheld the seeds and signed false receipts. The proposer got a valid certificate and
died, and **0 of 166** honest nodes had the block. On real nodes, nine receipts from roster entries with
no stake made a certificate.

The search over seeds had not found this, and could not: it never drew liars together with a proposer
that dies when dispersed. A comment there said that the margin covers fewer liars than a third. We knew
the limit, wrote it down as an assumption, and arranged the tests around it.

## Options

| | a node keeps, at 1,000 validators | sound | can be had | to recover |
|---|---|---|---|---|
| lane receipts with a larger margin | an eighth of the block | no | | |
| custody that grows with stake, over 16 shards | about a quarter | yes | for most seeds | ask many holders |
| a sampled committee | the block, if it has a seat | but for 2⁻⁴⁰ | but for 2⁻⁴⁰ | ask one holder |
| **whole-block receipts** | the block, and a sixteenth | always | always | ask one holder |

The first three were worked out on paper, and not built.

- **A margin** counts keys, and liars are bounded by stake. With Zipf stakes, the poorest 917 of 1,000
  validators hold only a third of the stake. No margin that honest nodes can reach covers them.
- **Custody by stake** is the cheapest on disk. But whether the live honest nodes cover enough shards
  depends on the deal, so the bound on getting a certificate holds only for most seeds. The verifier needs
  the deal too, and a reader must find many holders.
- **A committee** needs about 600 seats for 2⁻⁴⁰. At 1,000 validators that saves nearly nothing.
- **Whole blocks** looked wasteful, which was our wrong guess. Every node already rebuilt every block, and
  wrote it to an unsynced archive of 2 GB. Syncing those bytes costs no bandwidth and no more space.
  It also removes the second way to store a block, with its budgets, its eviction and its thread.

## What it costs

Real, for 100 slots of 16 MB with one lane of 16, on a virtual machine with ext4 and a load of 27 on its
32 cores. The two figures are of two runs, and reads are from the page cache.

    cargo run --release -p swell-store --features swell-codec/batch-hashing --example measure DIRECTORY

| | median time | mean CPU, with the kernel's |
|---|--:|--:|
| save and sync 17 MB | 47 ms, 11 ms | 40 ms, 12 ms |
| load and check k chunks | 7.4 ms, 7.5 ms | 7.8 ms, 7.8 ms |
| load and check one lane | 0.7 ms, 0.8 ms | 0.8 ms, 0.9 ms |
| one chunk with its proof | 0.03 ms, 0.04 ms | 0.03 ms, 0.04 ms |
| open 100 blocks | 88 ms, 86 ms | |

A slot takes 18.0 MB of disk, which is 3 MB/s of synced writes at 6 s a slot. The two runs differ most
in saving. The likely cause is that this virtual machine is slow to touch fresh memory for the page
cache; we did not confirm that. Saving comes after the client has its block, so it delays only the receipt.

Three things keep it cheap. A save writes straight from the block's buffers, with no object for each
chunk. A load reads only the chunks named, and hashes a group's chunks side by side: without the
`batch-hashing` feature, in the dev profile, k chunks took 30 ms. And the index has one bit for each chunk.

The other costs: a certificate now waits until a third of the stake has the whole block, and with equal
stakes at 1,000 validators it has 334 receipts. A testnet on one machine writes every block once for
each validator, and can no longer turn that off. A proposer with two thirds of the stake can have no
certificate, and is told so at once.

## Bounds that proposers shared

The index was bounded at 16,384 saves in all. One proposer dripped chunks for its past slots until every
node had reached that, and then no honest block could be saved anywhere. The status blamed the disk.

The bound is now 16 saves for each block. A plain bound would let liars that slow an honest block use up
its saves, so the save that brings a block to k chunks is always taken. A refusal is counted, and does not
touch the disk's health. Segments and bytes have no shared bound: an old slot joins the current segment
and starts no new one, and the protocol limits the roots of each slot.

## Reads that fail

A file that could not be opened used to read as "not here", and an unreadable page as damage. Both are
now errors. If that were all, a bad sector would be an error for 100 slots, so unreadable chunks are also
fetched and saved again, while they stay claimed. Segments stay open, so reading needs no descriptor.

## Tests that needed scarce chunks

With the whole block on every disk, "exactly k chunks on two validators" would pass for the wrong
reason. Those simulated tests now run on disks that confirm a whole block and keep only the lane
(`run_on_lanes_only`). The conformance suite overwrites the other lanes' chunks in the real files.
