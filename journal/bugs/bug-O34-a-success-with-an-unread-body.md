# O34: a success with an unread body reset its connection

**Found by** a lead from the test of clients.

**How it showed.** A client that sent a body to a call which takes none got a reset in place of its answer.

**Cause.** Only a refusal announced the end of the connection, and had the rest of the body read.

**Fix.** Any answer does that comes before the body has ended.

**Test.** `a_success_that_leaves_the_body_unread_…`.

**Cost.** Such a client needs a new connection for each call, however short its body.
