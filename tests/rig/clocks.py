"""A node's clocks: a wall clock that is wrong, and a virtual machine that is paused."""

import contextlib
import time

from . import builds
from .steps import require


class Clock:
    def __init__(self, node):
        self.node, self.libraries = node, []

    def skew(self, seconds):
        """Sets the wall clock so far ahead, or right again with 0."""
        self.node.note("skew", seconds=seconds)
        self.node.knobs.turn(skew_ms=int(seconds * 1000))

    def virtualize(self, suspends=False):
        """Lets `machine_paused` stop all clocks, or with `suspends` only the monotonic one. Call it
        before the node starts."""
        self.node.environment |= {"SUSPENDS": "1"} if suspends else {}
        self.libraries = [builds.library("guest")]

    @contextlib.contextmanager
    def machine_paused(self, clocks_stop=True):
        """The node does not run, packets for it are lost, and its clocks never learn of it."""
        node = self.node
        require(self.libraries or not clocks_stop, "call `virtualize` before the node starts")
        with node.paused():
            began = time.monotonic_ns()
            with node.network.links.cut([node]):
                yield
            if clocks_stop:
                lost = node.knobs.values.lost_ns + time.monotonic_ns() - began
                node.note("skew", seconds=-lost / 1e9)
                node.knobs.turn(lost_ns=lost)
