# N-final4: a long list from behind NAT hides the supplied blocks at its end (open)

**Who found it.** A tester, in the fix of [N-reach7](bug-N-reach7-too-few-links-vouch-for-a-block-over-the-limit.md).

**How it showed.** The limit was lowered below 1,000 retained blocks, with 150 ms each way. A validator with no address was restored from a backup, and was ready after 63 s with none of ten supplied blocks. Emptying their holder then lost them.

**The cause** (by reading). Such a list now has every block over the limit, six to a round trip and in order of slots, so stand-ins come last. It is waited for during 60 s in all.

**Not mended,** and no change was tried. Listing stand-ins first would mend it. N-reach7's fix stays, since that lost certified blocks, however few they were.

**Test.** `known_issue_n_final4_…`, in `swarm/tests/errands.rs`, which is expected to fail.
