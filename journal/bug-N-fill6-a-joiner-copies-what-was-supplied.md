# N-fill6: a joiner with a new key copies what one peer was supplied with

**Who found it.** A tester, in the attack on the fix of [N-tool12](bug-N-tool12-a-key-stayed-new.md), which brought it.

**How it showed.** One validator with 10 Mbps had been supplied with 40 blocks of 2 MB. A joiner was ready after 88 s, where it had taken 2.

**The cause.** A key that seems new may not be, so such a node takes strays from slot 0 on, also from before any set had its key.

**It is open.** That fix stays, since it mends lost data. A mend to try: have `Inventory::doubts_from` of a new key begin with the first set that has it. Founders would then do as now.

**Test.** `known_issue_n_fill6_…`, in `swarm/tests/inventory.rs`, which is expected to fail.
