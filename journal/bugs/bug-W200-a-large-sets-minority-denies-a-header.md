# W200: a large set's minority denies a header just after a cut

**Found by** the fourth test of the record.

**How it showed.** 33 of 130 validators were cut off together, and the others certified a block at once. About three quarters of the 33 said 404 of its header.

**Cause.** By reading: `Env::reached` counts the validators that a peer has named as its links. That list is older than the cut, so the minority passes for a quorum. It is the analogue of W178.

**Fix.** The node's own links are a sample. While over a quarter of them are silent, its [survey](../surveys.md) lasts 5 s, by when its peers have noticed the cut too.

**What is left.** A few rich validators can certify a block across a cut that the sample does not show. To hear two thirds at first hand would take 667 lists among 1,000.

**Tests.** Its script, and `a_large_sets_minority_denies_no_header_before_it_has_noticed_a_cut`.

**Cost.** A denial reads three quarters of the links, and takes 5 s if more stay silent.
