# N-keep10: a root that was deleted long ago is missing again (open)

**Who found it.** Reading the documents, which had gained this limit as an exception. `1192605` has the same limit, and forgets all at a restart.

**How it showed.** A get that names no slot says *missing*, and not *expired*, once the node has deleted 32,768 later blocks.

**The cause.** It remembers that many.

**The fix.** None is possible. A node must say *missing* of a root that it never had, and bounded memory and disk cannot tell all those from all that it had.
A filter would only trade one wrong answer for the other. A get that names the slot is not affected.

**Tests.** `known_issue_n_keep10_…`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
