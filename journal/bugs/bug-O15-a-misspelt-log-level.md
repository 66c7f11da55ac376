# O15: a misspelt log level

**Found by** the test of field use.

**How it showed.** With `SWELL_LOG=warning` nothing was logged.

**Cause.** The word was taken for a target, and all others were turned off.

**Fix.** Such a word is refused, spaces are trimmed, and errors are logged by default.

**Test.** `mistakes::a_misspelt_log_level_is_refused`.

**Cost.** Another crate's target needs its level, as in `quinn=trace`.
