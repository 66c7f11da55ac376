# N-gate4: a follower lacks the rounds that it missed and was never named (narrowed)

**Who found it.** A tester.

**How it showed.** A follower was down for 28 heights, and was then named only the current round. It never got those blocks, and gave 404 for their headers. A validator that was treated alike got them all.

**The cause.** At a start a validator lets the word of over a third of the stake stand in for a name. A follower has no such rule, and forgot the headers that it could not judge.

**The fix.** It remembers the last 16,384 that were listed for rounds with no name, and gives 503 for those roots until the round is named or expires.

**What is left.** It still does not fetch them unasked, so its own followers lack them, and give 404. Upstreams are not trusted, and need have no stake.
If their word stood in for a name, one validator could have a follower report and keep its blocks for every round that nobody reached.
To say 503 for every unknown root instead would never end on a chain that leaves rounds unnamed.

**Tests.** `it_calls_no_listed_header_missing_while_its_round_is_retained_and_has_no_name` and `known_issue_n_gate4_…`, in `follower/tests/rounds.rs`.

**What it cost.** 640 kB at most. A lying upstream can have any unknown root's header answered with 503.
