# L34: a wiped node skipped the end of a long list

**Found by** the test of several proposers.

**How it showed.** With 70,000 retained blocks, each wiped node was ready without the newest. Wiping both of two lost certified blocks.

**Cause.** The table of candidates dropped headers once it had 65,536, though most of those were already kept. The pass went on, and counted as complete.

**Fix.** A full table gives up settled candidates. If it has none, the pass waits before that header. One lister may take only half of the free room. No candidate is forgotten while a round still learns blocks.

**Tests.** `a_wiped_node_gets_the_blocks_at_the_end_…` in `crates/custody/src/tests/lists.rs`.

**Cost.** A list with over 32,768 headers that nobody else lists pauses for two minutes.
