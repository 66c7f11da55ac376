# N-audit11: questions about unfinished blocks used up a link

**How it showed.** With 2 of 61 validators up, one had 54,200 headers of rounds with no block. The other started, was told its slot 5 s later, and refused to publish for it with `catching_up` for as long as was watched.
It declined about 115 packets a second. 3,000 headers are enough.

**Cause.** The budgets for Watch were for the whole node: 100 a second for custody and 200 for clients, at a price of 2. With one link that is all of its limit of 200, or twice that.
A newcomer cannot judge those headers, so it never answers, and is asked without end. Its peer's answers to Sync and Subscribe waited behind the questions, and with 64 waiting that peer declined the newcomer's packets too.
A probe repeats up to 32 messages, and they were paid for again, so a busy host made it worse.

The refusal lasts because the first answer came late. Such a node withholds the slots that it has been told by 3 s after that answer, for good. It publishes in its next turn.
It was not ready because 59 of 61 were down, which has nothing to do with the headers.

**Fix.**
- Each link keeps count of what this node spends there. A Watch goes only if that leaves a quarter of the peer's rate and about half of its burst, and while few messages wait. Clients' questions go before those for custody.
- A lookup passes over a link with no room, and after six tries does not wait for it, since a liar can keep its own link so.
- A message that has been delivered does not count in the link's limit when it comes again; its packet costs what a probe does. It still counts in the bound for all peers.

**Other instances.** Watch for clients, and Watch to a peer that supplies a header, are under the same rule. By reading, on one link and in each second: Find takes 32 at most, Sync about 33 and its answer 90,
a proposer's questions for receipts about 64, evidence 8, and a follower's Find 32. Each has a fixed bound, and none was changed.

**Tests.** `questions_about_unfinished_blocks_leave_room_on_a_link_in_both_directions` (523 and 3 packets were declined without the fix), `a_message_that_a_probe_repeats_…` and `a_link_that_never_has_room_…`.
With real processes and 3,000 headers, five starts were linked within 2 s with each build. Before, three of them withheld the slot, and each declined 400 to 900 packets. Now none did either.

**What is left.** A node whose first link takes about 2 s or more still withholds a slot that it is told 5 s after its start, with no headers anywhere. That is the rule against signing twice, and the guarantees now say it exactly. It is among the known issues as X5's lost turn.
`known_issue_n_audit11_…` shows it, with two of four down: the turn is kept with a link after 1 s, and lost with one after 2 s.
So the case as it first showed still fails at times. With 54,200 headers, a start that was linked after 3.6 s withheld the slot, and three that were linked after 1.2 s did not. All published in their next turn.
It was also seen twice with a link after 1.2 s, where the peer had itself just started. Nothing was declined. The likely cause, not confirmed, is that peer's cap on overhead, which its questions and dials share with its answers.

**Cost.** One link carries 75 questions a second at most, where it carried up to 100. So a node with one or two links looks up a long backlog more slowly. A question that finds no room waits 300 ms or more.
