# X492: two required cases raced

**Found by** running the cases of every run at four to a core.

**How it showed.** Each failed once, with the program right.

| case | cause | fix |
|---|---|---|
| `test_both_signers_among_four_lose_the_block` | It killed the proposer 20 ms after the certificate, which does not wait for the proposer's own sync. It then wiped both signers, and demanded the block | It waits until the proposer lists its custody |
| `test_a_host_that_yields_leaves_its_spare_…[etcd]` | The host asks etcd for a slot while it codes the block, so it can get one that its disk then fails. The case demanded that slot of the spare | If etcd has given that slot away, the spare must sign the next |

**Cost.** None.
