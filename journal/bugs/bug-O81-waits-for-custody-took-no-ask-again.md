# O81: the tests' waits for custody took no "ask again"

**Found by** two tests of nodes, which failed now and then on a busy machine.

**Cause.** They poll `Node::custody` until it has chunks, and unwrapped each answer. A new disk that has yet to read its peers' lists rightly says `CatchingUp` first.

**Fix.** Such waits go on after that one error, through `so_far`. They end on the same condition and after the same time. Waits for a deletion, and all assertions, still take no error.
