# N-conf1: a connection that showed the token only to a probe stayed a stranger

**How it showed.** Check 9d of the full conformance suite failed in 1 case of 5,830, at `7a5300d`. A client polled `/readyz` with the token, and published on the same connection 10.03 s later.
The node had just closed that as idle, so the publish got no answer. A connection that has shown the token is owed 11 minutes, and strangers may not displace it (G80).

**Cause.** Only the routes under `/v1` looked at the token.

**Fix.** Every request to the API is looked at. What needs the token is unchanged.

**Test.** `strangers_cannot_displace_a_connection_that_showed_the_token_where_none_is_needed` in `crates/swell/tests/cli/clients.rs`.

**Cost.** A request under `/v1` has its token hashed twice.
