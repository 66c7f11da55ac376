# N-end1: a long list from behind NAT hides the supplied blocks from an emptied node (open)

**Who found it.** A tester, in the fix of [N-final4](bug-N-final4-a-long-hidden-list-hides-supplied-blocks.md). Like that, it came with N-reach7's fix.

**How it showed.** The limit was lowered below 1,000 retained blocks, with 150 ms each way. An emptied validator with no address was ready after 94 s with none of ten supplied blocks. Emptying their holder then lost them.

**The cause** (by reading). N-final4's fix spares the list's time only for blocks that the asker knows. An emptied node takes headers over the limit only once all lists have ended.

**Not mended.** Two changes are left to try: spare the time also for headers that enough links have listed, or list stand-ins first. N-reach7's fix stays, since that bug lost certified blocks, however few they were.

**Test.** `known_issue_n_end1_…`, in `swarm/tests/errands.rs`, which is expected to fail.
