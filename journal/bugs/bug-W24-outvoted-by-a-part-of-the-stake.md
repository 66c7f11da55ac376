# W24: above 128 validators, only the linked stake decided who was outvoted

**Found by** a tester.

**How it showed.** Among 140, one late validator with 35% outvoted all its neighbours. And when 60% had a new set, some of those that lacked it stayed ready, and said *missing*.

**Cause.** `Agreement` weighed only its links, and dialled others only while most of its lane-mates differed. So it never looked for the stake that agreed, nor for that which differed if its lane was late too.

**Fix.** While any link with stake differs, a node in a large network polls the others, one a second and the richest first, and keeps their words. It dials 16 a second while over a third of the stake differs,
or most of its lane-mates and of those that it has polled, until one side has over half. The slow poll goes on, so that no word stays out of date.

**Tests.** `in_a_large_network_one_rich_neighbour_does_not_outvote_the_stake_that_is_not_linked` and `nor_does_a_lane_that_is_late_too_hide_that_most_have_another_set`, in `swarm/tests/rosters.rs`.

**Cost.** One handshake a second at each node that is linked to a validator with another set, or to a liar.

**A second fix.** A node none of whose links differed never polled. One that is outvoted now says so to its links, and they poll, the richest first. Nobody takes its word for more than that.
And a rich neighbour outvoted a node for the 20 s that it took to hear as much stake that agreed. While most of its sample agrees, those that it has yet to try now count as agreeing.
Tests: `a_node_none_of_whose_links_differs_…` and `a_neighbour_with_over_a_third_…`.

**Its cost.** Where between a third and half of the stake differ, few by number, and many others are down, a node is outvoted only once it has tried enough of them: up to a minute among 1,000.

**A third fix.** Validators with no address cannot be polled, and were heard only [through a link that has their set](bug-N-use10-a-node-behind-nat-was-never-outvoted.md). A node that they outvote now asks them for pledges too, and passes those on.
Tests: `so_does_one_that_can_dial_neither_…` and `among_few_it_is_outvoted_…`. It costs up to 28 short messages on each link, once each time that a node is outvoted.

**What is left.** A pledge goes through one peer. Further than that, nodes would keep each other outvoted by old pledges after their signers had gone or come round. Test: `known_issue_w24_…`.

That test's node hears only one link say that it is outvoted. A liar can say as much, and one liar must not make a node unready, so no rule at that node can mend it. Nor can any make a peer of `1192605` pass a word on.
What could be mended is a longer way through peers of this release, by sending each [challenge](bug-N-oath4-a-set-too-many-behind-nat.md) further. That would flood a large network at any liar's word, and has not been built.
Up to 128 validators it takes a cut, since every node with an address is linked to all.
