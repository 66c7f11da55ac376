# N-fetch1: a new link renews an asker's quota

**How it showed.** One key asked a real holder for all of an old 2 MB block five times a second. In 15 s it is allowed 4 quotas. It had 14 if it dialled again every 1.1 s, and 8 on one link, saying Stop before each Want.

**Cause.** The quota is part of the feed (`transfers/feeds.rs`), which ends with the link. It probably also ends when an idle block leaves memory; that was not traced.

**Open.** The quota would have to be kept by key and root, in a bounded table that outlasts both. An honest asker that restarts would then wait up to 4 s of its 12. That was not built.
Turns go by key and outlast links, so the leech takes no more from other askers than before.

**Test.** `known_issue_n_fetch1_…`, which is expected to fail.
