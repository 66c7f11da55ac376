# W115: a joiner denies the old set's last blocks as its own set begins

**Who found it.** The tests of the clients and of the operator's tools.

**How it showed.** It gave 404 and empty lists for up to 1.5 s.

**The cause.** Entering the set was no gap, so the last routine comparison passed for current.

**The fix.** As for W91.

**Tests.** `a_joiner_reads_the_old_sets_lists_as_its_own_set_begins`.

**What it cost.** As for W91.
