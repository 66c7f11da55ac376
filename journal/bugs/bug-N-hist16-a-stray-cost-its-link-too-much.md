# N-hist16: each stray cost its link messages that said nothing

**Who found it.** Random histories (150042 and 151023), played again with every packet logged.

**How it showed.** A node that had 600 supplied blocks to fetch got 32 a second, or fewer while the chain stood still, and was not ready within 25 s.

**The cause.** The pace is [what a link may ask](bug-N-hist4-the-status-hid-strays.md). Of a block's 4 units, one was a Stop to a holder that had sent all that was asked.
And a lister's stand-in of the current slot is an early header. It was tried again after the fetch, and then refused, for 4 units more.

**The fix.** For a stray, only a holder that still owes chunks gets a Stop, and the lister's alias keeps its meaning while its header is tried again. Other blocks are fetched as before.

**Tests.** `a_lister_that_has_sent_all_that_was_asked_needs_no_stop` and the one after it, in `swarm/tests/pace.rs`.

**What it cost.** If two holders were asked for the same chunks of a stray, the slower one sends its batch in vain.
