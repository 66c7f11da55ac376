# W53: a restart clears the mark of an equivocator

**Who found it.** The test of certificates.

**How it showed.** Only the header of a second root got out. A restarted node said `equivocated: false`.

**The cause.** A claim was saved only with chunks.

**The fix.** A header that has a rival is saved without any.

**Tests.** `a_restart_keeps_both_headers_of_an_equivocator`.

**What it cost.** A small save for each equivocation. An emptied node still does not learn such a header from lists.
