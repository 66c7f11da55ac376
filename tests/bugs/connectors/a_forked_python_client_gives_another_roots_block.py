"""After a fork, Python's `get` silently returns the bytes of another root.

Promise: never "different bytes for R" (the brief). The client's documents say that threads may
share it, and nothing of processes. `multiprocessing` forks by default on Linux with Python 3.11.

A program makes one client, calls `wait_ready`, and gets blocks in a pool of processes. In the
control it calls `close` before it makes the pool.

Cause: `Transport.idle` in clients/python/swell_client/_http.py keeps connections across a fork, so
the children read each other's answers. It should drop them when the process id has changed, and
`fetch` could compare the answer's `ETag` with the root.
"""

import multiprocessing
import os

from cluster import Cluster, conclude

node = None


def get(root):
    return root, node.get(root)


def trial(has_trigger):
    global node
    with Cluster(2, "--told-slots") as net:
        net.start_all()
        node = net.client(0)
        node.wait_ready()
        blocks = {node.supply(block): block for block in (os.urandom(2000) for _ in range(50))}
        if not has_trigger:
            node.close()
        answered = wrong = 0
        with multiprocessing.get_context("fork").Pool(4) as pool:
            answers = pool.imap_unordered(get, list(blocks) * 10)
            while answered < 500 and not wrong:
                root, block = answers.next(60)
                answered += 1
                wrong += block != blocks[root] and block in blocks.values()
        print(f"{wrong} of the first {answered} gets gave the block of another root")
        return not wrong


conclude(trial)
