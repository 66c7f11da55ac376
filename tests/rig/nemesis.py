"""Random faults, several at a time. Each one ends by itself, and leaves its node running."""

import collections
import contextlib
import random
import time

from .disks import Fault
from .steps import background

MOST_AT_ONCE, MOST_CLONES = 3, 2


class Nemesis:
    def __init__(self, net, load, etcd, twinned, seed):
        self.net, self.load, self.chain, self.etcd = net, load, load.chain, etcd
        self.nodes = list(net.nodes)  # A clone joins them once it has started.
        self.twinned, self.draw = twinned, random.Random(f"{seed} faults")
        self.counts, self._backups, self._clones = collections.Counter(), {}, 0
        self.of_a_node = [self.kill, self.kill, self.stop, self.pause, self.pause_machine]
        self.of_a_node += [self.cut, self.deafen, self.start_alone, self.wipe, self.restore]
        self.of_a_node += [self.fail_disk, self.fail_over, self.fail_over, self.clone]
        self.of_all = [self.partition, self.partition, self.lose]
        if etcd:
            self.of_all += [self.cut_etcd, self.cut_etcd, self.split_etcd]
        if not net.genesis:
            self.of_a_node += [self.lag]
            self.of_all += [self.stall, self.stall]
        self.of_a_node += [self.wipe_host, self.roll_back]

    def strike(self, seconds):
        """Returns once all its faults have ended."""
        end, draw, struck = time.monotonic() + seconds, self.draw, {}
        for node in self.nodes:
            if node not in self._backups or draw.random() < 0.5:
                self._backups[node] = node.disk.back_up(), node.disk.snapshot()
        while time.monotonic() < end:
            time.sleep(draw.uniform(0.2, 2))
            for target in [it for it, fault in struck.items() if fault.done()]:
                struck.pop(target).result()
            fault, own = draw.choice(self.of_a_node + self.of_all), random.Random(draw.random())
            needs_twin = fault in (self.fail_over, self.clone) or draw.random() < 0.35
            nodes = [it for it in self.nodes if it.key in self.twinned or not needs_twin]
            node, lasts = own.choice(nodes), draw.choice((0.1, 0.5, 1.5, 3, 5, 8, 12))
            if fault == self.fail_over:
                node = next((it for it in nodes if self._is_active(it, struck)), node)
            target = node if fault in self.of_a_node else fault.__name__.split("_")[-1]
            if target not in struck and len(struck) < MOST_AT_ONCE:
                self.counts[fault.__name__] += 1
                self.net.record.add("fault", name=fault.__name__, at=str(target), seconds=lasts)
                struck[target] = background(fault, node, lasts, own)
        for fault in struck.values():
            fault.result()

    @staticmethod
    def _is_active(node, struck):
        return node not in struck and node.is_ready()

    # Processes and disks.

    @staticmethod
    @contextlib.contextmanager
    def _down(node, seconds, is_clean=False):
        node.stop() if is_clean else node.kill()
        yield
        time.sleep(seconds)
        assert node.try_start(seconds=60), f"{node} does not start: {node.log()[-600:]}"

    def kill(self, node, seconds, _):
        with self._down(node, seconds):
            pass

    def stop(self, node, seconds, _):
        with self._down(node, seconds, is_clean=True):
            pass

    def wipe(self, node, seconds, draw):
        with self._down(node, seconds / 4, draw.random() < 0.3):
            node.disk.wipe()

    def wipe_host(self, node, seconds, _):
        with self._down(node, seconds / 4):
            node.disk.wipe_host()

    def restore(self, node, seconds, draw):
        if node in self._backups:
            with self._down(node, seconds / 4, draw.random() < 0.3):
                node.disk.restore(self._backups[node][0])

    def roll_back(self, node, seconds, _):
        if node in self._backups:
            with self._down(node, seconds / 4):
                node.disk.roll_back(self._backups[node][1])

    def pause(self, node, seconds, _):
        with node.paused():
            time.sleep(seconds)

    def pause_machine(self, node, seconds, _):
        with node.clock.machine_paused(clocks_stop=not self.net.genesis):
            time.sleep(seconds)

    def fail_disk(self, node, seconds, draw):
        node.disk.fail(draw.choice((Fault.FULL, Fault.SYNCS, Fault.READS, Fault.FROZEN)))
        time.sleep(seconds)
        node.disk.mend()

    def clone(self, node, *_):
        if self._clones < MOST_CLONES:
            self._clones += 1
            clone = self.net.add_clone(node)
            clone.clock.virtualize()
            assert clone.try_start(seconds=60), f"a clone does not start: {clone.log()[-600:]}"
            self.load.drive(clone)
            self.load.call(clone)
            self.nodes.append(clone)

    def fail_over(self, node, seconds, draw):
        """An operator promotes the twins of a node that is dead, or only seems so."""
        is_dead = draw.random() < 0.5
        with self._down(node, 0) if is_dead else self.net.links.cut([node]):
            for _ in range(int(seconds * 2) + 5):
                time.sleep(1)
                for twin in self.net.running:
                    if twin.key == node.key and twin is not node and not self.etcd:
                        twin.call("/v1/promote", b"", seconds=1)

    # Links.

    def cut(self, node, seconds, draw):
        with self.net.links.cut([node], one_way=draw.random() < 0.25):
            time.sleep(seconds)

    def deafen(self, node, seconds, _):
        with self.net.links.deafen([node]):
            time.sleep(seconds)

    def start_alone(self, node, seconds, _):
        node.kill()
        with self.net.links.cut([node]):
            self.kill(node, 0.1, None)
            alone = node.note("alone")
            time.sleep(seconds)
            alone["end"] = time.time()

    def partition(self, _, seconds, draw):
        nodes = draw.sample(self.nodes, len(self.nodes))
        size = draw.randrange(2, len(nodes) - 1)
        with self.net.links.partition(nodes[:size], nodes[size:]):
            time.sleep(seconds * 2)

    def lose(self, _, seconds, draw):
        with self.net.links.lose(draw.choice((5, 20, 40))):
            time.sleep(seconds)

    def cut_etcd(self, node, seconds, draw):
        self.etcd.cut({node, *draw.sample(self.nodes, 2)})
        time.sleep(seconds)
        self.etcd.heal()

    def split_etcd(self, _, seconds, draw):
        self.etcd.isolate(*draw.sample(self.etcd.members, draw.choice((1, 1, 2))))
        time.sleep(seconds)
        self.etcd.heal()

    # The chain.

    def lag(self, node, seconds, _):
        self.chain.lagging.add(node)
        time.sleep(seconds)
        self.chain.lagging.remove(node)

    def stall(self, _, seconds, __):
        self.chain.is_stalled = True
        time.sleep(seconds)
        self.chain.is_stalled = False
