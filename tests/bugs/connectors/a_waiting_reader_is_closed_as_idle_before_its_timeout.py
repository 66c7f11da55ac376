"""A healthy node closes a stream's reader that has waited for 11 minutes, whatever its timeout.

Promise: `swell read` takes a slot "which may be yet to begin", and waits `--timeout-ms` for each
slice. The answer ends with a line of JSON, whose verdict is `timeout` after `timeout_ms`
(/openapi.json). The limit of 11 minutes is on "time with no request" (docs/operating.md).

The reader asks for 15 minutes, and the block comes after 11.2. The command has by then failed, and
blamed the validator. In the control the block comes after 20 s. This takes 12 minutes.

Cause: `converse` in crates/node/src/http/connections.rs clears `is_waiting` once the answer's head
is ready. `read_stream` then writes nothing until a slice comes, so `deadline` takes it for idle.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, conclude, swell


def trial(has_trigger):
    with ThreadPoolExecutor(1) as pool, Cluster(2, "--told-slots", "--schedule", 0) as net:
        net.start_all()
        reading = pool.submit(swell, "read", 1, "--timeout-ms", 900_000, *net.config(1))
        time.sleep(672 if has_trigger else 20)
        net.advance(1)
        net.publish(0, 1, b"the block")
        read = reading.result()
        print("swell read exits with", read.returncode, read.stderr.decode().strip())
        return read.stdout == b"the block"


conclude(trial)
