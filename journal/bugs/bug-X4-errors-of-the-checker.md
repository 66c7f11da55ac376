# X4: the checker blamed honest nodes, and the guard's syncs were free

| how it showed | cause | fix | test |
|---|---|---|---|
| P3c demanded *invalid* of a block of which under k chunks ever left its proposer | the answer was owed until the block expired | it still is, unless the simulator saw that under k chunks had reached live nodes when the proposer's process ended | `invalid_is_owed_after_its_proposer_has_gone_only_if_the_block_got_out`, `faults/an-inconsistent-block-that-never-leaves` |
| P4 charged 1,026,820 bytes to an honest block that had cost 471,386 | the lab sends a misleader's blobs past its node, so the node's counters fell short of the link's | the simulator counts what the lab adds and cuts out. On real processes the false alarm remains | `scenarios/items/honest-block-before-a-false-recipe.toml` |
| a proposer's slow disk delayed its block on real processes, and not in the simulator | the guard took no virtual time | its syncs are charged, beside the encoding, as the node runs them | `a_proposers_slow_disk_delays_its_block` |

The checker also disagreed with the guarantees about a new node that will not sign. That is [a known issue](bug-X4-a-new-proposer-behind-tcp.md).

**Cost.** None to the node. A small simulated block begins a few milliseconds later.

**What failed.** The first fix passed both reduced cases, and not the search seeds that they came from (6302607 and 5303983): it counted chunks at dead nodes, and forgot withheld pieces.
The second excused more than those cases: P3c went by the nodes' own acknowledgements, and P4 let a misleader's counters be out by any amount.
