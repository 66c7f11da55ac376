# N-seed5: seeds that had arrived are sent again before any new one

**Who found it.** The search over seeds, in CI: seed 7000531 missed the deadline by 0.1 s.

**How it showed.** The only live receiver's uplink was dark for 0.75 s, so the proposer heard no acknowledgement. It then spent 0.45 s of a small grant on chunks which that receiver had just reported.

**The cause.** When a link falls silent, all that is in flight counts as lost. An entry's report changed nothing about that.

**The fix.** Lost seeds that still wait to go again are their entry's once it reports them, if its link has been silent. A liar gains nothing by that, since it could have acknowledged them.

**Tests.** `a_seed_that_was_taken_for_lost_is_not_sent_again_once_its_entry_reports_it`, and that seed.

**What it cost.** Nothing.
