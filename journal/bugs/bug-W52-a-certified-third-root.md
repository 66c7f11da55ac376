# W52: a certified third root is not listed

**Who found it.** The test of certificates.

**How it showed.** Some nodes kept an equivocator's third root, but raised no `available` and did not list it.

**The cause.** It became a copy when one lister too few was known, and at every follower. Lists then matched, so no further lister was heard.

**The fix.** A scheduled header whose block is kept is accepted. Lists leave out the headers that are not, so their listers are heard again. The proposer's own list adds no root.

**Tests.** `a_third_root_that_is_kept_has_its_verdict`.

**What it cost.** Nothing. A node still keeps more than two roots of such a slot, which is C53.
