"""Five validators, by the clock and with told slots. Two hosts have validator 0's key. Its chain
offers both other bytes for every slot, and for the next. For 100 s the hosts are killed, stopped,
paused, started and parted at random, and their peers are restarted. No slot may get two roots,
with no excuse. When the faults end, one host must sign again.

With --control there are no faults. $SEED gives another history."""

import collections
import contextlib
import os
import random
import signal
import threading
import time

from pairs import Network, conclude, cut, heal, until

SLOT_S, PEERS = 0.5, [1, 2, 3, 4]


def disturb(net, hosts, rng):
    kind = rng.choice(["part", "part", "heal", "kill", "stop", "pause", "peer"])
    node = rng.choice(PEERS if kind == "peer" else hosts)
    side, stays_down = rng.sample(PEERS, rng.randint(0, 4)), rng.random() < 0.3
    print(kind, node, side if kind == "part" else "", flush=True)
    if kind in ("part", "heal"):
        heal()
        if kind == "part":
            cut([hosts[0], *side], [hosts[1], *set(PEERS) - set(side)])
    elif net.process[node].poll() is not None:
        net.start(node)
    elif kind == "pause":
        net.send(node, signal.SIGSTOP)
        time.sleep(5)
        net.send(node, signal.SIGCONT)
    else:
        net.kill(node, signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        if kind == "peer" or not stays_down:
            net.start(node)


def history(is_told, has_faults):
    rng = random.Random(f"{os.environ.get('SEED', 0)} {is_told}")
    flags = ["--slot-ms", int(1000 * SLOT_S), *["--told-slots"] * is_told]
    with Network(5, *flags, schedule=[0]) as net, contextlib.ExitStack() as later:
        hosts, roots = [0, net.add_spare(0)], collections.defaultdict(set)
        began, is_over = time.monotonic(), threading.Event()
        later.callback(is_over.set)

        def slot():
            return int((time.monotonic() - began) / SLOT_S) if is_told else net.slot()

        def tell(node):
            while not is_over.wait(0.1):
                net.call(node, f"/v1/slots/{slot()}", b"")

        def offer(node, ahead):
            while not is_over.wait(0.1):
                wanted = slot() + ahead
                if root := net.offer(node, wanted, os.urandom(2000))[0]:
                    roots[wanted].add(root)

        net.start_all()
        jobs = [(offer, (host, ahead)) for host in hosts for ahead in (0, 1)]
        for job, args in jobs + [(tell, (node,)) for node in hosts + PEERS if is_told]:
            threading.Thread(target=job, args=args, daemon=True).start()
        until(lambda: roots, 30, "the chain does not start")
        if has_faults:
            cut([0])
        net.start(hosts[1])
        while has_faults and time.monotonic() < began + 100:
            time.sleep(rng.choice([1, 3, 6, 26]))
            disturb(net, hosts, rng)
        heal()
        net.start_all([host for host in hosts if net.process[host].poll() is not None])
        calm = slot() + 2
        until(lambda: max(roots.copy()) > calm, 60, "no host signs after the faults")
        twice = [slot for slot, signed in roots.copy().items() if len(signed) > 1]
        print(f"told: {is_told}; {len(roots)} of {slot()} slots are signed; twice: {twice}")
        return not twice


conclude(lambda has_faults: all(history(is_told, has_faults) for is_told in (False, True)))
