# The tests that changed before the release

A model that wrote none of the changes compared each test, scenario and checker that changed from `d85caf12` to `404eff6c` with its earlier text, and read the product's changes. It ran nothing.
*Justified* means that the old text no longer fitted the product, and that the new one checks as much.

**One checker is weaker in effect. No test or scenario was deleted, and no required one became an expected failure.** The product showed no wrong answer, loss, abort or leak.

## Tests and checkers

| file | change | verdict |
|---|---|---|
| `tests/check/certificates.py`, and its forgeries | The excuse for `no_validator_set` looked for a status that the call never gives. It now applies | **Weaker** on real records, and as strict as it was meant to be. It needs a restart, an expired set and no last slot, and two forgeries hold those edges. Only the changelog stated that answer, so it is now a known limit. No other check looks for 200 where a call gives 204 |
| `test_a_node_that_drains_or_is_alone_…` | The first read must have the blocks, also with slow syncs | Stricter. That ends [the last review's one weakening](changed-tests-of-paths-and-bulletins.md#still-weaker) |
| `test_only_synced_entries_…` | It also needs the `error` line | Stricter |
| `test_a_followers_feed_accounts_for_…` | Required in CI, with the same steps and limits | Stricter. It has a control. It looks at one missed slot of six, and accepts an outage of any width |
| `histories/cluster.py` | A set by stake says `told_proposers: false` | Justified: the API now refuses its omission, and the changelog says so |
| `tests/bugs/peers/liar.rs` | Two lists are cut to the wire's limits | Justified: a longer list only got the liar banned, which ended its other lies |
| `crates/lab/src/check` | Records of a machine with no node are skipped, where the checker crashed | As strict |
| the testnet's NAT | A follower behind NAT refuses dials | Stricter |
| `bench/power_cuts.py`; `bench/soak.py` | Blocks from 100 bytes; a limit on CPU | Stricter. The soak's defaults judge the same slots |
| `links/twelve-at-nine-tenths-load` | It began as an expected failure, and is now required | Stricter |
| `T6-a-third-colludes-at-half-load`, `X5-a-short-outage-…` and three tests | New expected failures | As strict: none was required before |
| two tests of the API's pools; `sim/overload.rs`; `test_sustained.py` | Moved; a shared helper; a new column | As strict |
| all others | Only assertions, cases or vectors were added | As strict |

## The product

| change | finding |
|---|---|
| the feed's accounting | Sound. Its tables are bounded by the retention, and its ranges cannot be inverted. **A full queue of hints makes the network thread read the whole ledger at each report,** so once a second beside a frozen disk. That and a liar's delay of 2 s are now known issues |
| `explain --network` | An answer has a root, a slot, a time and a cause, and no address or third party. It goes only over the link of the validator that asked, is a few bytes longer than the question, and is priced and queued like other control messages. At a proposer it is control traffic under the cap. The fuzzer `packet` covers its parser. **No fuzzer or liar aims at its handler:** `swarm` builds only the first three families of control messages |
| the followers' repair | A relay that reorders its chunks only makes the follower ask another. A crowd of visitors can cut all visits to 0.6 s |
| a starved node's estimate | It changes only rates, and each cut and recheck is bounded |
| no more seeds on full links | It can only delay seeds. Liars that claim slow downlinks can make links seem full sooner. That was not measured; withholders were |
| the scheduler's second look (`474a7bdc`) | It repeats only while the first ready peer changes. The clock stands still meanwhile, so a seeder begins to wait only once. No counter enforces that end |

## The promises

`docs/guarantees.md` was reworded. Two figures read weaker, with no line in the changelog, and both correct the page to what the product already did:

- A colluding third can make blocks take 13 s where no link has room. The README and the known issues said so before.
- A signer's quorum by number is 65% of the validators, and not two thirds. The protocol of 9ef0a9f2 said so.

The README only lost a known issue that is mended.

## The rolling upgrade's race

`test_a_network_under_load_rolls_…` failed once in CI, and was changed after `404eff6c`. Another model, which did not write the change, read it and the failed record. It did not run the test.

**The test was wrong, and the new one is as strict.** The follower's link returned 2.2 s after its upstream had stopped, and the assertion came at most 85 ms later. The unknown messages leave every 250 ms.
The 2 s before a named upstream is dialled again are as in `d85caf12`. `a4edfbba` changed only the search for unnamed sources.

The same three counters must rise at the same nodes, now within 2 s. `agreed` had the same race, and has the same mend. The check that it stays 0 is unchanged.
The validators' views of each other are still asserted with no wait, but only after the restarted node is ready and four more blocks have been carried, and they need no such timer.
