# N-edge5: a flood from many hosts shuts out diallers whose address is not in the roster

**How it showed.** With 2,000 first packets a second from as many addresses, a validator behind a NAT got no answer to its dial. Nor did a follower, or a validator whose own address was forged.

**Cause.** Until a handshake was over, such a dialler looked like any stranger, and all strangers share 50 handshakes and 200 replies a second (`transport/gate.rs`).

**Fix.** A dialler picks the first connection id, and QUIC gives it no meaning. It is now a *pass* (`transport/pass.rs`): the start of the dialler's key, a nonce, and a tag under a secret that
the two keys have in common. Checking one costs a hash, and once for each key a multiplication. A validator or a named follower that shows one has budgets for its key.
The last release takes a pass for a random id, so the wire version is the same.

**Tests.** `a_flood_from_many_hosts_does_not_shut_out_…` and `a_flood_that_forges_…` in `transport/tests/hostile/unkeyed.rs`, and `pass::tests`.

**Cost.** Whoever reads a dial learns whose it is, and can repeat its pass to spend that key's budgets at that node, which leaves the dialler where it was before.
A validator can draw twice as many retries, and each dial costs an X25519, for which the Ed25519 key is now used too. A dialler of the last release has no pass.

**Followers that are not named** have no pass, but they can echo a Retry, which a forged address cannot. What shut them out was our own limit of 200 retries a second. A node with open seats now also spends an eighth of
its uplink on retries while no live block needs it, whatever the address. A Retry is under an eighth of the packet that it answers, so that meets a forged flood about as large as the uplink, and amplifies nothing.
With 25 Mbps idle the same flood no longer keeps a follower out, even if it forges the follower's own address. Tests: `a_forged_flood_does_not_shut_out_…` and `retries_for_strangers_take_an_eighth_…`.

**The rest cannot be mended.** Such a follower is a fresh key at some address, and so is a stranger. A host that receives at its address does all that a follower does, and with as many keys as there are seats it
need not even flood. A share for each address was weighed and not built: it would leave that as it is, and only raise the price from one host to several. Against a forged flood, a real first packet looks like the
others until it has been answered, so it is answered with the same probability, and a node that answered more would take the uplink from blocks. Test: `known_issue_n_edge5_…`, which has no idle uplink.
