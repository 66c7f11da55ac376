# W69: a node that is given a set two minutes late denies its blocks

**Who found it.** The test of recorded requests.

**How it showed.** The node was ready again, and gave an empty list, *abandoned* and no certificate.

**The cause.** The blocks were copies, and their candidates had been forgotten when the set came.

**The fix.** That of W36: a copy counts as soon as its signer has the slot.

**Tests.** `a_copy_is_listed_if_it_is_over_the_limit_or_its_set_comes_late`.

**What it cost.** Nothing.
