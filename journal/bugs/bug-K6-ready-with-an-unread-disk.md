# K6: a node that could not read its disk was ready

**Who found it.** The test of the disk.

**How it showed.** With an unread guard every publish got 507, and with unread segments a confirmed chunk got 503. `/readyz` said 200.

**Cause.** Readiness knew only of failed and slow saves.

**Fix.** A node is not ready while the store has a file to lock, read, reserve or write.

**Tests.** `a_node_is_not_ready_while_it_cannot_read_one_of_its_files`.

**Cost.** A file that never reads again keeps the node unready until the operator deletes it.
