# C70: an equivocator's own list delayed a wiped node

**Found by** the scenario `custody/liars`.

**How it showed.** Each disk took up to 18 s to replace, and the fifth was not done when the run ended.

**Cause.** A liar listed several roots of its own slot, which nobody had. Readiness waited 13 s for them.

**Fix.** Such a root is named as unobtainable at once, if only its equivocator lists it. Its fetch goes on.

**Tests.** `scenarios/custody/liars.toml`.

**Cost.** None.
