# M124: an interrupted train is not paid for

**Found by** `padding_takes_at_most_a_hundredth_of_any_link_in_a_minute`, once the proposer's window had changed its draws.

**How it showed.** One validator padded 1.002% of its uplink in a minute. Its trace shows 0.53% for peers, and one train of its own that was read, of 0.25%.

**Cause.** A block interrupts a node's own train, which is then sent again. No budget counted the first one. We inferred that from the missing bytes, since an interruption leaves no trace.

**Fix.** The wasted train is paid from the peers' share of the minute. If the peers have had their share first, such a minute can still pass 1%.

**Test.** That one, and `an_own_train_that_was_wasted_…`.

**Cost.** A few more requests for trains are refused in that minute.
