# N-again9: a new follower calls retained headers missing

**Who found it.** A tester. `1192605` has it too. It is W25 at a follower.

**How it showed.** A new follower was ready, and for 2 s answered `/header` with 404 for 55 of 90 retained blocks. A wiped validator gives 503 meanwhile.

**The cause.** `Swarm::knows_headers` is true for any follower that has caught up, before its upstreams have listed their headers.

**It is open.** No mend has been tried. The follower would have to note when its first round of questions has been answered.

**Test.** `known_issue_n_again9_…`, in `follower/tests.rs`.
