# W466: a roster that all installed late rewrote the past (open for restarts)

**Found by** the test of the operator's tools.

**How it showed.** All validators reloaded an epoch after it had begun. They then left certified blocks out of their lists, and called the certificates forged. Over a retention late, a leaver's supply was out of reach.

**Cause.** A reload compared an epoch only with other sets, and not with what the network had gone by.

**Fix.** While a quorum goes by the earlier set, a reload refuses a new epoch that begins before the live slots, or one of whose slots has a block. The first fix lacked the second condition, and its test found the bug again in a reload one slot late. A node that alone is late is outvoted, and takes it. One that has such a block and hears no quorum repeats the reload until it knows: at first it took the epoch, and so tipped the others. A chain's own late set is still taken, since the chain decides.

A start still takes such an epoch. Its disk looks the same whether it alone has missed the epoch or all have. Validators could record the slots whose set a quorum has named, as archives do. But if the others had since restarted with the epoch, that record would keep this node from ever starting. It was not built.

**Test.** `test_a_late_reload_denies_no_certified_block_…`. `test_a_restart_with_a_late_epoch_…` is expected to fail.

**Cost.** Nodes that took the epoch in time, if they are few, stay outvoted until a later epoch begins.
