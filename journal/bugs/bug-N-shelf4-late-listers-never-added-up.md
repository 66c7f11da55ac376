# N-shelf4: peers that linked one by one never vouched for a header

**Who found it.** A tester, beside [N-heart3](bug-N-heart3-an-outrun-header-was-called-missing.md).

**How it showed.** An emptied node reached only one of three peers for 7 s. It got the bytes of outrun blocks, and of rounds that were not named again, but gave 404 for their headers from then on.

**The cause.** One lister makes a stray, and the node then forgot who had listed it. So late listers did not add up to over a third. Nor was an outrun header taken once a stand-in had its bytes.

**The fix.** An emptied node remembers the listers while it takes late lists, and takes a header that is vouched for unless it has a signed one of that root.

**Test.** `its_header_comes_back_though_its_listers_link_one_by_one`, in `swarm/tests/inventory.rs`.

**What it cost.** Such a block is saved a second time, under its own header.
