# C111: nested certificates take seventy times their size

**Found by** the test of the fixes to sets and clients.

**How it showed.** One certificate of 4 MB in nested JSON took 280 MB.

**Cause.** Parsing either form first built a tree of the whole body.

**Fix.** Each form is parsed directly.

**Tests.** Its script.

**Cost.** A malformed aggregate gets the message for receipts.
