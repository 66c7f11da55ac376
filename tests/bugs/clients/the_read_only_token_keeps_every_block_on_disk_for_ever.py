"""A client with the read-only token gets old blocks now and then, and names the current slot in
each get.

100 slots are retained, and 600 blocks are published. The control makes the same gets, and names
each block's own slot."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from doors import Refused, Swell
from nodes import PORT, Network, conclude

SLOTS, RETAINED = 600, 100


def trial(has_trigger):
    with Network(
        3, "--told-slots", "--slot-ms", 100, "--retained-slots", RETAINED, "--schedule", "0"
    ) as net:
        assert all(
            net.start(node, "--read-token-file", f"{net.homes[node]}/read-token")
            for node in net.nodes
        )
        net.ready(net.nodes)
        proposer = Swell(f"127.0.0.1:{PORT}", f"{net.homes[0]}/token")
        reader = Swell(f"127.0.0.1:{PORT + 1}", f"{net.homes[1]}/read-token", patience_s=0)
        try:
            reader.supply(b"a block")
            raise AssertionError("this is not the read-only token")
        except Refused as refusal:
            assert refusal.error == "read_only"
        alive, now, is_over = {}, [0], threading.Event()

        def get(root):
            try:
                reader.fetch(root, 2000, slot=now[0] if has_trigger else alive[root], part=range(1))
            except Refused:
                del alive[root]

        def read():
            with ThreadPoolExecutor(32) as pool:
                while not is_over.wait(1.5):
                    list(pool.map(get, list(alive)))

        thread = threading.Thread(target=read, daemon=True)
        thread.start()
        began, roots = time.monotonic(), []
        try:
            for now[0] in range(1, SLOTS + 1):
                time.sleep(max(0, began + 0.1 - time.monotonic()))
                began = time.monotonic()
                net.advance(now[0])
                roots.append(proposer.publish(now[0], os.urandom(100_000))["root"])
                alive[roots[-1]] = now[0]
        finally:
            is_over.set()
            thread.join()
        stores = [net.call(node, "/v1/status")[1]["store"] for node in net.nodes]
        for node, store in enumerate(stores):
            print(
                f"node {node}{' (the one that is read)' * (node == 1)} keeps"
                f" {store['custody_blocks']} blocks in {store['custody_bytes'] / 1e6:.0f} MB"
            )
        custody = net.call(1, f"/v1/blocks/{roots[0]}/custody")[1]
        print(
            f"of the block of slot 1 it lists {len(custody.get('chunks', []))} chunks, under slot"
            f" {custody.get('slot')}"
        )
        # 117 slots, and four times the retention more for supplied or fetched blocks.
        return stores[1]["custody_blocks"] <= 117 + 4 * RETAINED


conclude(trial)
