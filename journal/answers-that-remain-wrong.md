# Answers that remain wrong

These answers were later [given up or redefined](answers-about-this-node.md).

In each case, two histories look the same to the node that answers, and the promises ask for a different answer in each.

| answer | one history | the other | why the node cannot refuse in both |
|---|---|---|---|
| *expired* of republished bytes, with no slot named | their proposer is cut off, and has sent them to nobody | it is offline | one offline validator would then end *expired* for all such gets |
| a denial beside a volume's restored snapshot | the disk's key signed after the snapshot, and the other signers are away or under a third | that node was down since then | after a restart of all with one validator offline, nobody could deny a block for a retention |

## What would narrow them

- **Republished bytes.** A get with no slot could wait for every proposer's denial. That has not been tried.
- **Liars in a large set.** A peer speaks for its links there. Relayed pages would let a node read two thirds at first hand, but among 1,000 that is 667 signatures at each node for each gap.

## What failed

A node that holds its lane of a block first said *missing* only once a quorum had denied the block. Two scenarios then had gets refused at healthy nodes, whose peers held the block behind slow links.
