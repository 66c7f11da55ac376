# W24: above 128 validators, only the linked stake decided who was outvoted

**Found by** a tester.

**How it showed.** Among 140, one late validator with 35% outvoted all its neighbours. And when 60% had a new set, some of those that lacked it stayed ready, and said *missing*.

**Cause.** `Agreement` weighed only its links, and dialled others only while most of its lane-mates differed. So it never looked for the stake that agreed, nor for that which differed if its lane was late too.

**Fix.** While any link with stake differs, a node in a large network polls the others, one a second and the richest first, and keeps their words. It dials 16 a second while over a third of the stake differs,
or most of its lane-mates and of those that it has polled, until one side has over half. The slow poll goes on, so that no word stays out of date.

**Tests.** `in_a_large_network_one_rich_neighbour_does_not_outvote_the_stake_that_is_not_linked` and `nor_does_a_lane_that_is_late_too_hide_that_most_have_another_set`, in `swarm/tests/rosters.rs`.

**Cost.** One handshake a second at each node that is linked to a validator with another set, or to a liar. A rich neighbour still outvotes a node until it has heard as much stake that agrees: some 20 s among 1,000.
A node none of whose links differs does not poll: `known_issue_w24_…`.
