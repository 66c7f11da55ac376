# C164: an address that was down at its first probes is found minutes late (open)

**Found by** the test of followers.

**How it showed.** A follower found a moved upstream 47 s after that was back. A second link was used 51 s after it was sound.

**Cause.** Probes of an unproven address back off to four minutes, within a ration that protects a victim whom a record names.

**Fix.** None was tried. Faster probes need another proof that the address is the key's.

**Test.** `test_a_follower_finds_a_moved_upstream_that_was_down_for_a_time`, `test_a_second_link_that_was_down_at_the_start_is_used_once_it_is_sound`.

**Cost.** None.
