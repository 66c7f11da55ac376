# N-keep9: a validator that has left counts every height (open)

**Who found it.** Reading the code, and a random history (92064) that showed the other side.

**How it showed.** A validator's last set expires while it runs. If its chain then replays, a supplied block goes after a retention of old heights.
Its follower did the opposite, and kept its blocks for good.

**The cause.** No validator lets it in, so nothing shows whether its heights are the chain's.

**The fix.** None for the replay. If it counted nothing, no leaver's disk would ever empty. Its followers now go by its word.
A node that *starts* in no set counts nothing, since it may be a joiner that replays. Its supplied blocks stay, within their room, and so do its followers'.

**Tests.** `known_issue_n_keep9_…`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
