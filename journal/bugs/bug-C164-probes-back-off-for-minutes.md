# C164: an address that was down at its first probes was found minutes late

**Found by** the test of followers.

**How it showed.** A follower found a moved upstream 47 s after that was back. A second link was used 51 s after it was sound.

**Cause.** Probes of an unproven address back off to four minutes, within a ration that protects a victim whom a record names.

**Fix.** Such an address gets a knock of 42 bytes every 3 s. Only the key's node answers, and that allows a probe at once. A probe every 3 s would have sent a victim 2 kB a second from each node. QUIC's stateless reset needs no new datagram, but any QUIC server would answer it.

**Test.** `test_a_follower_finds_a_moved_upstream_that_was_down_for_a_time`, `test_a_second_link_that_was_down_at_the_start_is_used_once_it_is_sound`, `an_address_that_was_down_is_proven_…`.

**Cost.** A dead address gets 28 bytes a second from each node that wants it, and its network up to 170, beside the 100 of probes. The second probe comes after 4 s, not 1 s, which pays for the first minute's knocks.
