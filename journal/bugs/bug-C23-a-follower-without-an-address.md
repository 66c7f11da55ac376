# C23: a follower did not start once an upstream had left, or with an empty directory

**Found by** two testers.

**How it showed.** One of four upstreams had joined through `POST /v1/epochs`. Once its set had expired, or the follower's directory was emptied, the follower exited: "the roster has no address for the upstream".

**Cause.** A start refused the whole list for one upstream that no set had.

**Fix.** It warns, and dials that upstream once a set has it. `doctor` warns too, and fails only if no upstream has an address.

**Test.** `a_follower_starts_without_an_upstreams_address_and_finds_it_in_a_later_set` in `crates/node/tests/nodes/followers.rs`.

**Cost.** A mistyped key no longer stops the start.
