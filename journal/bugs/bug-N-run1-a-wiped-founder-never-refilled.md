# N-run1: a wiped founder never refilled

**Who found it.** A tester.

**How it showed.** The only validator of the first set was emptied, and told the true slot a moment after its start. It was ready with none of 60 blocks.

**The cause.** In its guessed slot it was alone, so its refill ended at once. A leap of the slot began another only while one was under way.

**The fix.** A leap from a guessed slot, or into another set, always begins a refill.

**Test.** `a_founder_that_was_ready_in_its_own_slots_refills_when_it_is_told_the_true_one`, in `swarm/tests/inventory.rs`.

**What it cost.** A node is unready for a moment after such a leap.
