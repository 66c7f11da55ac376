# N-sync2: liars and slow links took a new node's turns

**How it showed.** In four ways, when a second reader attacked the fixes of W2 and W3.

1. Among 400 validators, one contact with under a third of the stake said that it was ahead. It outweighed all the other contacts, and the node signed nothing.
2. So did liars that were most of its contacts and named another set, and the node asked nobody else.
3. In a new network, each late answer of a liar began the wait of 3 s again.
4. Three real nodes of four started together, and the first publish was refused. A publish waited for 4 s, the links took about 2 s, and the wait for the fourth 3 s more.

**The fix.** In a large network contacts are a sample, so they are counted and not weighed. If most are against a node that has not been vouched for, it dials others until two thirds of the stake have answered.
Only a peer's first answer begins the wait again, and none does once two thirds by number and by stake have answered.

**Tests.** In `swarm/tests/readiness.rs`: `one_rich_contact…`, `liars_that_are_most_of_its_contacts…` and `liars_that_answer_one_by_one…`. The fourth is not mended: see the end.

**The cost.** If two thirds have all lost their disks, the one peer that remembers has 3 s after them to answer, and no longer 3 s after each straggler.

**What is left.** Among over 128 validators, 24 lying contacts that answer before the honest ones can still vouch for a wiped node. Scripted, 40 of 400 did. This and the next have expected failures, `known_issue_n_sync2_…`.
With just 30% offline every other peer must answer. Where seven real nodes of ten started together and one published at once, 3 of 12 publishes were still refused after 8 s, on a busy machine.
The proposer's last link was slow to come in each; why was not found.

**Undone.** For a while a publish waited for up to 8 s if it met the wait for answers. The audit found that this broke the promise of an answer within 4 s, so it is 4 s again.
