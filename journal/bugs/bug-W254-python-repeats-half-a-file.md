# W254: the Python client published a file without its start

**Who found it.** The test of the clients.

**How it showed.** `publish(slot, file)` after a restart of the node had 99,703 of 100,000 bytes signed and certified, and returned success. `stream(slot, bytes(100_000))` signed an empty block.

**The cause.** A file is an iterator, so it was sent in chunks, and a repeat sent only what the first attempt had left. `stream` iterated over a `bytes` object, and dropped its zeros as empty parts.

**The fix.** A call that may be repeated reads such a body once, beforehand. A bytes-like source is one part.

**Tests.** `tests/regressions/api/test_python_bodies.py`.

**What it cost.** A file that is given to `publish` or `supply` is held in memory.
