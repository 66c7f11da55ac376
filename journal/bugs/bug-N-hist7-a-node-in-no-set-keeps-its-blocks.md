# N-hist7: a node that is in no set keeps its supplied blocks (open)

**Who found it.** A random history (120144).

**How it showed.** A node whose key was in no roster yet was supplied with 13 blocks. Two retentions later it still had them, and was not ready.

**The cause.** With told slots a supplied block's heights count only while peers show that the chain is not replaying. No validator lets this node in, so none ever does.

**The fix.** None. It may be a joiner whose chain replays, and it is told the same slots at the same times in either case. To count them would bring L13 back.
It is the cost of [N-keep9](bug-N-keep9-a-leaver-has-nobody-to-ask.md). Two mends were tried there, and both lost data. The blocks stay within their room.

**Test.** `known_issue_n_keep9_…`, in `swarm/tests/debts.rs`. The random histories label it N-keep9.
