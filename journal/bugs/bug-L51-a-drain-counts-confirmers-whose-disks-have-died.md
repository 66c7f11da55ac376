# L51: a drain counts confirmers whose disks have died

**Who found it.** The test of the fixes to drains.

**How it showed.** The disks of the confirmers died while their processes stayed linked. A new `swell drain` succeeded at the only copy.

**The cause.** A confirmation ended only with its link. A node that lost a block did not tell the drainer.

**The fix.** At its next tick it sends each drainer a signed confirmation for no term, which takes the earlier one back. The debt is then offered again.

**Tests.** `a_debt_is_open_again_once_its_confirmers_disks_have_died`.

**What it cost.** One message to each drainer for 14 lost roots. The drainer still learns of a loss only after the confirmer has noticed it.
