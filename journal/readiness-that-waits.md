# Two waits for readiness that stay

A ready node promises that it has every block that its key may have confirmed, as far as it can get them. Both waits come from that promise, and [the record](the-redesigns-under-faults.md#what-is-open) found both. No cure was built; each was judged by reasoning.

## A validator that leaves out blocks

After a restart it cannot tell a block that it left out from one that it confirmed after a backup was taken. So it awaits all of them, on a link that live blocks already overfill.

| option | why not |
|---|---|
| stop waiting for any block that a quorum holds, as for the blocks of the downtime | a node on a restored disk that is restarted during its refill looks current to its peers. It would be ready without blocks that it has confirmed. So would one whose backup was taken in its last seconds |
| give the awaited blocks half of the link | at 1.5 times the link's rate, it would still wait half a retention, and meanwhile get a third of the live blocks instead of two thirds. The case would pass only because it has 30 s of history |
| record on the disk that the node was ready when it stopped, and have a quorum name that very process as the key's last | sound for a clean stop, and the likely cure. It needs a new record, and the signer's evidence in custody. A crash or a cut stays as it is |
| record that the node will never confirm a block that it has left out | `/custody` would never list a block that was fetched later |

## A lister that goes

A liar lists a block that nobody has. While it is linked and offers nothing, a start waits 12 s. Once it has gone, it looks like the honest last holder that is out of reach, which has a budget of 60 s. Each liar has one budget.
A follower cannot ask its other upstream to settle that, since the one that has gone may be its only honest one.

On real processes, a follower with one honest upstream was still `refilling` 30 s after the liar was killed. It was ready within that time if the liar stayed. Each is one run of `test_a_liar_that_lists_blocks_and_goes_…`.
The record's waits of up to 100 s, beside a liar that also sends random messages, are not traced.
