"""What these cases ask of a node about a certified block, and what it may answer.

A negative answer is about the node that gives it. So a node may lack the block for as long as its
holders are out of reach. It may never say that there is none, or omit a header that it holds.
"""

import time

from rig import block, happens, in_parallel, require


class Certified:
    """A block that `proposer` has had certified, by default in the clock's next slot."""

    def __init__(self, proposer, slot=None, data=None):
        self.proposer, self.data = proposer, block(2000) if data is None else data
        # A host that stalls can miss a short slot, which says nothing about the case.
        net = proposer.network
        for _ in range(3):
            self.slot = net.next_turn(proposer) if slot is None else slot
            reply = proposer.offer(self.slot, self.data, wait="dispersed", timeout_ms=20_000)
            if reply.error != "wrong_time" or slot is not None or net.slot() <= self.slot:
                break
        self.root = require(reply, f"{proposer} does not publish in slot {self.slot}").root

    def is_in(self, listed):
        return bool(listed) and self.root in [it["root"] for it in listed["blocks"]]

    def is_known_at(self, node):
        latest = node.header(self.root)
        is_latest = latest and latest["slot"] == self.slot
        has_header = is_latest and node.header(self.root, slot=self.slot)
        return has_header and self.is_in(node.slot_blocks(self.slot))

    def check(self, node):
        """Asks in every way, and fails on any answer that claims more than the node can know."""
        slot, root, key = self.slot, self.root, self.proposer.key
        rows = node.status()["blocks"]
        is_held = any((it["slot"], it["root"]) == (slot, root) for it in rows)
        header, listed = node.header(root, slot=slot), node.slot_blocks(slot)
        for reply in (header, node.certificate(root, slot=slot, proposer=key, timeout_ms=50)):
            is_transient = reply.status == 503 or reply.error == "not_dispersed"
            assert reply or is_transient or reply.error == "missing", (node, reply)
        assert listed or listed.status == 503, (node, listed)
        assert not (is_held and header.status == 404), f"{node} omits a header that it holds"
        if listed and not self.is_in(listed):
            assert not (is_held or header), f"{node} omits a block whose header it holds"
            is_open = key in listed["unheard"] or not listed["knows_all_proposers"]
            assert is_open, f"{node} says that the slot had no block: {listed}"
        assert node.get(root, 50, slot=slot) != "expired", node
        assert ending(node, slot, 500) in ("available", "missing", "timeout"), node

    def watch(self, nodes, seconds):
        """Checks each node again and again, from now until the time is over."""
        end = time.monotonic() + seconds

        def keep_checking(node):
            self.check(node)
            while time.monotonic() < end:
                time.sleep(0.5)
                self.check(node)

        in_parallel(keep_checking, nodes)

    def assert_refused(self, node):
        """A node that has noticed its cut, or has not read a quorum's lists, says to ask again."""
        replies = [node.header(self.root, slot=self.slot), node.slot_blocks(self.slot)]
        assert [it.status for it in replies] == [503, 503], (node, replies)

    def assert_known(self, nodes, seconds=12):
        """All these nodes list the block, and give its header, within so many seconds."""
        is_known = in_parallel(lambda it: happens(lambda: self.is_known_at(it), seconds), nodes)
        late = [it for it, knows in zip(nodes, is_known, strict=True) if not knows]
        assert not late, [(it, it.header(self.root), it.slot_blocks(self.slot)) for it in late]


def ending(node, slot, timeout_ms):
    """The word with which a reader of the slot's stream is sent away."""
    reply = node.read_stream(slot, timeout_ms=timeout_ms)
    return reply.error or reply["verdict"]


def cut_off(net, side):
    """Parts these nodes from all others."""
    return net.links.partition(side, [it for it in net.nodes if it not in side])


def by_clock(network, count, slot_ms=1000, **options):
    """A network in which node 0 has every turn."""
    return network(count, "--slot-ms", slot_ms, "--schedule", 0, **options)
