# N-list4: an emptied node threw away the strays that it had not begun

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** Its only lister restarted, or had 5 Mbps, or the node was paused for 45 s. It was ready with 16 or 32 of the supplied blocks, and the next wipe lost the rest.

**The cause.** Strays were taken for only 30 s beyond what the downlink needed, and those that waited were forgotten at readiness.

**The fix.** They are taken for ten minutes, and also after the node is ready. A lister that has gone is waited for during 60 s, and so is a list that is broken off. A long list puts off its last call.

**Test.** `their_lister_is_waited_for_if_it_goes_and_they_come_when_it_is_back` and `they_all_come_though_the_node_is_paused`, in `swarm/tests/inventory.rs`.

**What it cost.** A liar that keeps delivering junk can keep an emptied node unready for ten minutes and more, and one that hangs up for a minute.
