# W117: a lagging proposer certifies a block that was called abandoned

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** Its chain was four slots behind, with no fault.

**The cause.** A slot was closed on the assumption that its proposer was in step.

**The fix.** As for W70.

**Tests.** `an_empty_slot_is_abandoned_only_once_its_proposer_has_passed_it`.

**What it cost.** As for W70.
