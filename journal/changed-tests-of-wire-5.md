# The tests that changed with wire version 5

Local answers, the shared guard and [the rig](one-rig.md) changed, moved or deleted several hundred tests. Each change was compared with its text at `9ef0a9f2`, by a reviewer that wrote none of them.
The verdicts are model-labelled, and come from reading unless a run is named. *Justified* means that the old test asserted a withdrawn meaning, and that the new meaning is checked as strictly.

## Weaker, and mended

| what | how it was weaker | mend |
|---|---|---|
| `scripts/power-cuts`, `scripts/signing-histories.py`, `histories/` with its audit, four old launchers | They lost only `data/`. The second guard file then refused every signed slot by itself, so no fault of the first guard or of the peers' evidence could show. None of these files had changed | They lose that file too. 12 power cuts, 9 histories and 2 histories of a key still show no second signature |
| "a verdict goes back to missing", in `histories/model.py` | A merge had switched it off for blocks that were only supplied | Restored, with a forgery. The first attempt failed 3 of 5 histories wrongly, since a supply after a verdict does not prolong that copy |
| S35, S36 | A new step promoted the returning host too, and was taken out when it failed. Both hosts then sign 30 slots of 30. No known issue said so | An open case and a known issue. With etcd the case passes |
| S8, a streamed round | It passed if its first block was refused, which a new rule had made happen | That fails its set-up |
| S1, S15 with etcd | They let a spare sign over its dead twin's stream | A stream now claims its slot when it opens, and the old assertions are back |

## Still weaker

| what | how |
|---|---|
| K20, a ready node's supplies after spells of loss | It was required, and is now expected to fail, so its record is not enforced either. The test is right, and the fault is not fixed. The last release fails it too |
| A healed partition, the second block after an equivocation, a very slow uplink, and P5c under heavy loss | [These simulations](tests-that-passed-by-their-seeds.md) were required, and are now expected to fail, with the same seeds and limits. The tests are right. The last release fails each on other seeds |
| A long backlog (`m47`), and padding at one validator of 64 (`n_train2`) | Both were required, and are now expected to fail. These two changes had no review. `9ef0a9f2` was not compared for the second |
| `so_does_every_one_of_150_repairs` | Draw 106 gets 737 kB of padding against 625, and is now an expected failure. The cause is unknown, and `9ef0a9f2` was not compared, so it may be a regression |
| Two more excuses in `histories/model.py`, after seed 12 failed both checks | A supply at another node no longer prolongs a copy that came with a header. Just after a leap, a block may be *missing* if its supplier died during the get. No offer is recorded there, so a stale `progress.offered` in the product is not ruled out |
| "an expired block is called missing", in `histories/model.py` | It excuses a get of under 1 s if any node has been down since the block was made, and every get on a told chain with the default retention |
| A liar that grants the key to both twins, in the signer's model | Its search of twins that have met promotes no spare before the end, so only the search of twins that have not met can show a second signature |
| Old tests that forbid *expired* to a get with no slot | No such get can say that now. They were not searched for. The rig's checker, the histories and P5g judge named slots |

## The rest

| tests | verdict |
|---|---|
| Every L and K script that moved | As strict: same steps, sizes and deadlines. A start may take longer. Some variants that no list ran are gone |
| S scripts without spares | As strict. They lose the second guard file too. S8 and S10 tell the slot before the cut, or they could not sign once |
| S and K scripts with spares | As strict, and each runs with a promotion, with etcd or with both. Most require that some block is signed, so a waiting spare does not pass idly. Either twin may be the one |
| C and O scripts with spares | As strict, given a promotion. C120 is justified: 25 s in place of 10, since a host's own name shortens no wait |
| W and C scripts about denials, *expired* and *abandoned* | Justified. Each watches for a claim that the node cannot know, and then demands the block's header in time |
| W185, W155, C129 | Justified: *missing* below k chunks, and no guess at an old retention |
| `crates/signing/tests` | Justified where spares took over by themselves, and otherwise as strict. A takeover refuses one more slot. A new host no longer waits beside a peer's silent spare |
| `crates/custody` | Justified. Twelve tests went with the proposer's word. An unjudged header now gives "ask again" until the chain names a proposer |
| `crates/lab/tests/storage` | Justified for the guessed retention, and otherwise as strict |
| `crates/node`, `crates/swell` | Justified for answers, and otherwise as strict. A fetch's lease of 2 s is no longer asserted |
| Wire, transport, the simulator's harness, the fuzzer's checks | As strict. Unknown kinds are skipped by design |
| P5g; conformance 10a, 10b and streams; the checker in `tests/bugs/ledgers` | Justified. *Expired* needs a named slot, which is stricter. A withdrawal no longer races with its slot's end |
| Lists and headers, in `histories/answers.py` | Justified. A cut excuses a node for 6 s |
| `.ci/jobs`, the workflow | Stricter: every S, L and K case runs each time, and a skip can fail the run. Their data is in memory where there is room. C157 now runs only at night |
| M38 | As strict. Its old seed now passes and is required, and another shows the fault. No other scenario has changed, but for the two above |
| A verdict that goes back, in `tests/check` | Justified. Republished bytes stay longer only where the later header has arrived |

Not compared line by line: the old launchers' helpers, the golden packets, the fuzzer's scripts and the clients' tests. Wholly new tests were only sampled.

## The documents

Every test that a known issue names exists, and every test of a known issue is named there. These promises got weaker beyond the withdrawn one, and each is written down:
a cut-off node signs no later told slot, a key that leaves its shared guard can sign a told slot again, and any validator can make a skipped round's list say "ask again".
