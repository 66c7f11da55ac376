"""Python's `read_stream` raises `TimeoutError` if its node is paused, or its host vanishes.

Promise: "A node that goes away raises ConnectionError" (the docstring of `read_stream`). A caller
that catches just that, and reads again, ends. `events` does raise it in the same case.

In the control the node is killed.

Cause: `read_stream` in clients/python/swell_client/_client.py converts `HTTPException` and
`ValueError`, but not `OSError`, as `_read_events` does.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, conclude


def trial(has_trigger):
    with ThreadPoolExecutor(1) as pool, Cluster(2, "--told-slots") as net:
        net.start_all()
        reader = pool.submit(net.read, 1, 1, 3000)
        time.sleep(1)
        net.process[1].send_signal(signal.SIGSTOP if has_trigger else signal.SIGKILL)
        error = reader.exception(60)
        print("read_stream raises", repr(error))
        return isinstance(error, ConnectionError)


conclude(trial)
