# One expiry, and accepted headers

Gets, lists, streams, receipts and drains each had their own idea of when a slot has expired, and of which claims are blocks.

## When a term is over

[`terms.rs`](../crates/custody/src/expiry/terms.rs) answers clients and drains. The ledger deletes by the *confirmed* slot: the node's own, up to a quarter of a retention beyond the one that [peers support](../crates/custody/src/view/pace.rs).

| option | outcome |
|---|---|
| Only the slot of over a third of the stake | Not built. A node behind NAT or in a large set may never hear that much afresh, so most links count too |
| No allowance beyond the peers' slot | Not built. Answers are seconds old, so every fast chain would poll all the time |
| Judge new headers by the confirmed slot too | Failed. It is 0 at a start, so a wiped node took expired blocks for fresh ones, and rolls renewed them for ever |
| Keep validator sets by the confirmed slot | Failed. Old sets piled up before the first slot was told |

A node that hears nobody goes by a slot that has lasted for a retention, or its disk would never empty. A drain does not.

## Which headers count

A header is *accepted* if it is scheduled, certified, or listed by over a third of the stake. Then it is given, listed and signed for, under any kind of claim.
Two kinds of node can never hear a third. A follower goes by all its upstreams, and a validator with most of the stake by over two thirds of the others.
A block with less support may be kept. It is listed with a mark, so that it adds no honest stake to one liar's word. Not listing it at all lost blocks (L52).

## Two roots for each slot cannot be promised

Every node must have every certified block, and is also said to keep only two of a proposer's blocks for one slot. But liars with a third of the stake and one honest holder make a certificate.
So an equivocator can certify as many roots as there are honest nodes. Swell keeps the first promise. Fetching a further root only once its certificate is shown would lower the number, and needs a way to pass aggregates on.
