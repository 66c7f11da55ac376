# N-age14: a dead client's get goes on if it had sent more ahead than the socket holds

**Found by** a tester who attacked the fix of N-use2.

**How it showed.** As N-use2, with so many requests sent ahead that the client's writes blocked.

**Cause.** The end of the stream waits in the client's kernel behind what the node has not read. The node sees just what it would of a live client.

**Fix.** While a request with no body waits, and 32 kB or more are unread behind it, the node writes `100 Continue` every 2 s. A dead client's kernel
answers that with a reset. HTTP has live clients pass over it.

**Tests.** `a_get_ends_though_its_dead_client_had_sent_more_than_the_socket_holds` and `a_live_client_that_has_sent_more_than_the_socket_holds_gets_its_answers`
in `crates/swell/tests/cli/clients.rs`.

**Cost.** A client that sends so far ahead must read interim answers.
