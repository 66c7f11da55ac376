# N-fetch1: a new link renews an asker's quota

**How it showed.** One key asked a real holder for all of an old 2 MB block five times a second. In 15 s it is allowed 4 quotas. It had 14 if it dialled again every 1.1 s, and 8 on one link, saying Stop before each Want.

**Cause.** The quota was part of the feed, which ends with the link, and when an idle block leaves memory. It was also one count for chunks and proofs, so a key that asked for no proofs had more chunks.

**Fix.** Quotas are kept by key, for chunks and proofs apart, and are put aside when their block leaves memory (`transfers/feeds/quotas.rs`).

**What that broke.** A holder refuses in silence, and an honest asker whose fetch had been cut short then took longer than `a_root_that_is_signed_for_a_slot_about_to_expire_…` allows.
A starved fetch now repeats an unanswered request every 0.6 s.

**Tests.** `a_key_that_dials_again_has_no_new_quota`, `a_quota_outlasts_the_blocks_stay_…` and `a_holder_that_has_dropped_a_request_…`.

**Cost.** An honest asker that restarts, or loses over a fifth of what its only holder sends, waits for up to 4 s.
