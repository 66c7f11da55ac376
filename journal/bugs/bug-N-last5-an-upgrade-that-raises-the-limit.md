# N-last5: an upgrade that also raises `max_block_bytes` stops at the first node

**Who found it.** A tester.

**How it showed.** In a rolling upgrade from `1192605` that raised the limit in the same restart, the first node was never ready. operating.md said that
raising it needs no care.

**The cause.** `Agreement::suits` needs the peer's Details to see that only the limit differs, and `1192605` never sends them.

**What was done.** operating.md now says to upgrade first. The behaviour is unchanged.

**Test.** None. With the peers upgraded first, the tester saw the node ready.
