# N-store11: a computed validator set between written ones could not be given again

**How it showed.** By reading, and then on a real node. It was given a written set, one with `Turns::Computed`, and another written one. After a restart it took the two written ones into use, so the first also had the
slots of the computed one. To give that again, as the documents say, failed with `EpochOrder`. Only the builder took it.

**Cause.** The disk had no trace of a computed set.

**Fix.** Before a later set is written, a computed one gets a file with the description `computed`. A start finds that unfit, as it does a damaged one. So the node asks for it, signs nothing from its first slot on, and holds the
later sets back until it is given or has expired.

**Test.** `a_computed_set_between_written_ones_is_awaited_and_taken_again_after_a_restart`.

**Cost.** One small file and its syncs. A restarted node reports a fault until it has that set. Sets must still be given in order: if a later one comes first, the node goes on without the computed one, and signs nothing in its slots.
