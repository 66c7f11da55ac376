# N-call6: after a path had narrowed, blocks stopped for 20 s, and some for good

**Found by** a tester of the clients and of nodes behind NAT.

**How it showed.** A running validator's path began to drop long packets, as when it moves to a tunnel. It kept its links and was ready.
A certified block of 1 MB was *missing* for 16 s, and one of 42 kB for good.

**Cause.** A peer's word that a datagram had arrived was good for 20 s, and was then renewed only by one nearly as long. Shorter ones
that no longer fitted were sent whole for ever.

**Fix.** That word is good for 4 s, and any datagram that might not fit renews it.

**Test.** `a_path_that_narrows_is_found_within_seconds_by_packets_of_any_length` in `crates/node/src/transport/tests.rs`.

**Cost.** A link that carries chunks has a few more questions of about 70 bytes in every 4 s. They count against a proposer's cap, as before.
