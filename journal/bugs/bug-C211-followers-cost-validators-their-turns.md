# C211: followers on bulletins cost validators their turns

**Who found it.** The test of followers.

**How it showed.** With told slots and `retained_slots`, eight honest followers with no place made 10 to 20 of 120 turns fail.

**The cause.** A term's time and its heights share one number, and the bulletins subtracted the elapsed time from all of it. With no time left, that borrowed from the heights, so every entry seemed to have changed, and the whole list was sent again and again.
Those pages then competed with the validators' own messages for the 21 kB a second that a capped node has.

**The fix.** `Listed` now holds the unpacked term, and only its own methods age or compare it. Followers also [come after validators](../followers-come-last.md) in every budget of messages.

**Tests.** `a_term_with_no_time_keeps_its_heights_as_its_page_ages`, `followers_that_ask_without_end_hold_up_no_validators_control`, the tests of `relay.rs`, and `tests/regressions/followers/test_bulletins.py`.

**What it cost.** A capped validator passes a long log to other validators at 10 kB a second at most.
