# N-seek2: roots that nobody has took every question

**How it showed.** Scripted. A client waited for roots that have a header and no block, as lying proposers leave them, and a third of the links never answered for those. It then asked for a block that one link held.

**Cause.** Clients' lookups share 200 questions a second, and took them in order of asking. A peer that does not answer is asked again and again, so the earlier roots left nothing for a later one.

**Fix.** A lookup that has found no budget, or no link with room, goes first at the next plan. Of those, the ones that have yet to ask every link go first, and then the one that has waited longest (`take_turns` in `recovery/mod.rs`).
Nothing changes while no lookup is passed over, and fetches start in the same order as before.

| until the holder is asked, in s | the others were asked for 0.1 s earlier | 20 s earlier | 120 s earlier |
|---|---|---|---|
| 90 roots among 31, before | 38 | 17 | 1.1 |
| after | 2.7 | 0.3 | 1.3 |
| 30 among 100, before | 48 | 24 | 0.6 |
| after | 10 | 2.1 | 1.6 |
| 90 among 100, before | over 120 | over 120 | over 120 |
| after | 3.5 | 43 | 2.6 |

Each figure is one draw, and depends on the wave in which the holder is asked.

**Test.** `roots_that_nobody_has_…` in `swarm/tests/seeking.rs`.

**Cost.** Where questions are short, the first root that a client asked for no longer has them all.

**What is left.** Each new root costs a question on every link, and nothing tells the hopeless ones from the other. With the second budget that N-fetch6 has since brought, 150 roots among 100 are in time. From about 250 among 100, or 90 among 250, a holder may not be asked within 12 s (`known_issue_n_seek2_…`).

**Tried.** Asking first for the roots that have had the fewest waves. A root that had long been sought for custody then waited for all the others.

**Later.** The test of 150 roots passed only by lot: a holder in the last wave was asked after 12.2 to 12.7 s. Overdue lookups now have 60% of the overhead, and not half. That wave then comes after 10.7 to 11.2 s.

**Later still.** With questions [charged by their bytes](bug-N-fetch6-false-claims-fill-a-lookup.md), 250 roots among 250 are in time. The known issue's test now has 750.
