# N-age14: a dead client's get goes on if it had sent more ahead than the socket holds

**Found by** a tester who attacked the fix of N-use2.

**How it showed.** As N-use2, with so many requests sent ahead that the client's writes blocked.

**Cause.** The end of the stream waits in the client's kernel behind what the node has not read. The node sees just what it would of a live client.

**Fix.** None has been tried. The node could close a connection that has sent that much ahead of a waiting request, at a cost to live clients that do.

**Test.** `known_issue_n_age14_…` in `crates/swell/tests/cli/clients.rs`, which is expected to fail.
