# M2: a root that one node has is not found

**How it showed.** Among 48 real validators, 17 of 48 clients waited over 12 s for a block that one linked node held.

**Cause.** Find went to eight random links, soon only every 4 s, with no memory of who had been asked. Strangers were dialled at random, four a second.

**Fix.** Both go in turn (`recovery/requests.rs`). A root goes round all links at up to 32 in 250 ms, before any wait grows. From 1.5 s on, a twentieth of the strangers are dialled in each 250 ms, those
longest ago first. If most contacts have asked for the same root, the holder's neighbours will find it, and one is dialled in a second. Both budgets are now for a time, and not for a pass of housekeeping.

**Tests.** `every_link_is_asked_for_a_root_…` and `every_stranger_is_dialled_within_nine_seconds_…`, which has 1,000 validators.

**Cost.** A node that alone asks for a root that nobody has dials every validator, with up to a tenth of its link, for 10.5 s.

**Limits.** A handshake is counted as 6.5 kB, so in 8 s a tenth of 100 Mbps reaches 1,500 validators, and a tenth of 10 Mbps reaches 150. Dials to dead nodes take up room for seconds.
All roots share 128 Finds a second, newest first.
