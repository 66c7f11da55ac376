# L76: an archive deleted its blocks after its upstreams had undone a false slot

**Found by** the test of followers.

**How it showed.** The chain told slot 1,000,000 for 2 s, and the validators restarted in the right one. One retention later the archive deleted everything.

**Cause.** The confirmed slot never went back. A jump also protected only the slots that the network retains.

**Fix.** The archive's slot follows its upstreams down, a jump protects all that it passes in the archive's term, and that term has a running time.

**Test.** `test_an_archive_keeps_its_blocks_after_its_upstreams_have_undone_a_false_jump`, `test_a_slow_chains_archive_outlasts_a_false_slot_at_one_upstream`, `a_jump_of_a_slow_chain_counts_only_once_it_has_stood_for_a_retention`.

**Cost.** An archive of a chain that is faster than its `slot_ms` keeps more slots than it was asked to.
