# Several proposers in a slot

## The problem

DAG mempools and chains with concurrent proposers have up to a block from every validator in each round. Swell named a block by its slot and root,
took any second root of a slot for equivocation, and had limits that assumed 25 blocks a second at most.

## What we chose

| option | outcome |
|---|---|
| Give each proposer a slot number of its own, as rounds do | Not built. The number of a block would depend on the validator set, on which honest nodes can differ for a while |
| Keep `(slot, root)` as the name | Not built. A liar could sign an honest proposer's root first, and so take its name and its receipts |
| Name a block by slot, proposer and root | Built. It adds 32 bytes to each message that names a block, also with one proposer. Pieces carry aliases, and do not grow |

One proposer is the case N = 1 of the same code. The first draw of a slot is the old one, and the fingerprint changes only for N > 1, so existing sets are as they were.
Equivocation, recipes and the share of aliases are counted for each proposer.

A receipt signs the proposer only in sets with several. Stored receipts and certificates therefore still verify. A receipt on the wire says which kind it is,
because a collector may not have its signer's set, and must not ban an honest peer for that.

Limits on messages grow by one factor, `Membership::scale`, which follows from the roster. Both ends of a link thus agree on them with no negotiation.

## Figures

These are of the first build. [Many blocks at once](many-blocks-at-once.md) has what was done about them.

Simulated, with ten validators that all publish 2 kB every 50 ms: on links of 200 Mbps the p99 is 0.23 s, and 0.30 s at followers. Each block costs a validator 13.9 times its length,
since it still has 32 chunks, their proofs, and announcements from several peers. On links of 10 to 40 Mbps that is too much, and the p99 is 6 s.
Sending such a block whole, straight to each validator, would be the next thing to try.

| scenario, on one seed and an early build of the single queue | p99 of the worst third | aim |
|---|--:|--:|
| `sixteen-at-home` | 1.59 s | 0.62 s |
| `a-third-floods` | 4.66 s | 1.5 times the next row |
| the same, with no flood | 0.67 s | |

`sixteen-at-home` took the simulator 30 GB and 13 minutes of a core. The larger ones were stopped for lack of memory, and CI runs only small ones.
The example DAG certified 18.5 MB a second, in 9.3 rounds, with four validators and their client on two shared cores and a development build.

## What we got wrong

- Three tests of repeated roots signed their sample with the wrong validator's key. That had not mattered while the key was no part of the name.
- A block's status gained a `proposer`, and an explanation already had one beside its flattened status. Its JSON then had the field twice, and could not be read back.

## Left out

Items sent ahead are refused with several proposers. Their budget assumes that one proposer at a time uses the idle links.
