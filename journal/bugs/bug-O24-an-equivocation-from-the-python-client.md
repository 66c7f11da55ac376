# O24: an equivocation from the python client

**Found by** the test of connectors.

**How it showed.** `swell verify equivocation` distrusted an event that the Python client had given.

**Cause.** The client adds the event's `id`.

**Fix.** That field is let through.

**Test.** Its script.

**Cost.** None.
