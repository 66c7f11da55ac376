# N-alias1: a node dropped every piece of a block that it had asked for, and called it missing

**Who found it.** CI, in `peers_that_fetch_a_block_before_they_are_told_its_proposer_certify_it_afterwards`. With 130 copies at once on four cores, 6 runs of 3,728 failed.

**How it showed.** A validator that had not been told a round's proposer asked for its block by name. The proposer offered all of it and sent what was asked for, again and again. The get ended in *missing* after 60 s.

**The cause.** A holder announces a block once on each link, and again only after a Refuse. The asker had refused the header as early, and was sent it again with the seeds. It says Refuse only once while it holds a header.
If the fetch began within the hold's 4 s, the alias got its meaning then. Here the proposer kept askers waiting for longer. From then on the asker took the alias for refused, and the proposer for known.

**The fix.** The asker remembers the root of an alias that it has not refused anew, and gives the alias to a later fetch of that root.

**Tried first.** The holder announced again for a Want that followed a Watch. That worked too, but not with a holder of an earlier release, and the extra headers shifted six scenarios that are near their limits.

**Test.** `a_node_that_has_twice_refused_a_header_…`, in `swarm/tests/chains.rs`. The test that found it is unchanged.

**Cost.** 35 kB for each link at most, since [N-brim1](bug-N-brim1-an-alias-went-with-an-expired-record.md). Nothing more is sent.
