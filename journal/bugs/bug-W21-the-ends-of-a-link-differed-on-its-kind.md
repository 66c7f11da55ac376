# W21: the two ends of a link differed on its kind

**Found by** a tester.

**How it showed.** A joiner whose peers had yet to reload was given a follower's seat, and a follower whose key was in a coming set was let in as a validator. Each was ready, and called certified blocks missing.

**Cause.** The end that was dialled went by the key alone, and the other never learned what it had decided. The joiner took what is said to a follower for answers to its Sync.

**Fix.** A dial names its kind in the handshake's ALPN name. A validator that the other end does not know is refused, and a follower gets a seat whatever its key. So no message crosses a link whose ends differ.

**Test.** `a_joiner_is_not_given_a_followers_seat` and `a_follower_whose_key_is_in_a_coming_set_is_still_served` in `crates/node/tests/nodes/followers.rs`.

**Cost.** 40 bytes in a dial's first packet, which is padded anyway. If either end is of an earlier release the key decides, so the bug lasts until both are upgraded.
