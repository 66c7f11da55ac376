"""The rig for tests on real `swell run` processes. It shares no code with Swell.

tests/README.md shows how to write a case.
"""

from .api import Reply
from .disks import Fault
from .network import Network
from .node import Node
from .steps import SetupError, background, block, happens, in_parallel, require, until

__all__ = [
    "Fault",
    "Network",
    "Node",
    "Reply",
    "SetupError",
    "background",
    "block",
    "happens",
    "in_parallel",
    "require",
    "until",
]
