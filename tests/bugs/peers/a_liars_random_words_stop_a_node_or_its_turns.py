"""One validator of four says random things that are well formed and truly signed: grants, claims,
releases, passed turns, notes on sets, lists' coverage and letters. Honest validators restart, crash
and lose their disks in turn beside it. After each fault all must become ready, certify a block in
their turn, list it, and deny a root that does not exist. None may abort or ban an honest peer.
At the end, one must be able to drain.

SEED=N draws other words, ALL=1 adds every other kind of message, and STEPS=N goes on for longer.
With --control the liar is down."""

import os
import shutil
import subprocess
import time

from net import BIN, CONTROL, Net, main

HONEST = range(3)
SEED = int(os.environ.get("SEED", 1))
STEPS = int(os.environ.get("STEPS", 9))


def comes(net, v, path, code):
    """Repeats a call while it says to ask again. A slow lister may cost a minute."""
    end = time.time() + 100
    while (got := net.req(v, "GET", path))[0] in (0, 429, 503) and time.time() < end:
        time.sleep(0.2)
    if got[0] != code:
        raise RuntimeError(f"{path} at {v}: {got[0]} {got[1][:300]}")
    return got[1]


def works(net):
    for v in HONEST:
        comes(net, v, "/readyz", 200)
    for v in HONEST:
        block = os.urandom(20_000)
        slot, root = net.publish(v, block)
        for other in HONEST:
            if comes(net, other, f"/v1/blocks/{root}?timeout_ms=12000", 200) != block:
                raise RuntimeError("wrong bytes")
            if root.encode() not in comes(net, other, f"/v1/slots/{slot}/blocks", 200):
                raise RuntimeError(f"{other} does not list slot {slot}")
        comes(net, v, f"/v1/blocks/{os.urandom(32).hex()}/header", 404)
    net.supply(0, os.urandom(1000))


def strike(net, v, fault):
    if fault == "stop":
        net.p[v].terminate()
        net.p[v].wait()
    net.kill(v)
    if fault == "wipe":
        shutil.rmtree(f"{net.home[v]}/data")
    net.start(v)


def shows():
    with Net(4, 500) as net:
        net.turns([0, 1, 2, 3])
        for v in HONEST:
            net.start(v)
        if not CONTROL:
            net.probe([3], 1200, "fuzz", SEED, *([] if "ALL" in os.environ else ["words"]))
        net.ready(HONEST)
        fault = "none"
        try:
            for step in range(STEPS):
                works(net)
                fault = ["stop", "crash", "wipe"][(step + step // 3 + SEED) % 3]
                strike(net, step % 3, fault)
            works(net)
            drain = [BIN, "drain", "--timeout", "60", "--config", f"{net.home[0]}/config.toml"]
            if (ended := subprocess.run(drain, capture_output=True, text=True)).returncode:
                raise RuntimeError(f"the drain: {ended.stderr[-300:]}")
        except RuntimeError as error:
            print(f"after the fault '{fault}':", error)
            return True
        if any(liar.poll() is not None for liar in net.probes):
            raise OSError("the liar has ended")
        bans = [net.bans(v) for v in HONEST]
        print("bans:", bans)
        return any(net.panics(v) or any(it[0] != 3 for it in bans[v]) for v in HONEST)


main(shows)
