# L31: a peer confirms a drain without reading its copy

**Who found it.** The test of the operator's procedures.

**How it showed.** A validator with 40% of the stake and one flipped bit confirmed a block. The wipe lost the only sound copy.

**The cause.** The peer answered from its ledger.

**The fix.** It reads every chunk back first, and fetches again what is damaged. One offer is read at a time, and drainers take turns. A drain also no longer waives a damaged supply of its own in silence: it names the root until that expires.

**Tests.** `a_peer_reads_its_copy_before_it_confirms_it`.

**What it cost.** Each confirmer reads all that a drainer holds, at 128 MiB a second at most.
