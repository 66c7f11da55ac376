"""Steps that the cases of archives share."""

import time

from rig import block, until
from rig.network import Network
from rig.node import Node

SHORT = ("--slot-ms", 100, "--retained-slots", 100)
KEEPS = ("--keep-slots", 100_000)
ARCHIVE = ["--trust-upstreams", *KEEPS]


def lacked(node: Node, blocks: dict[int, str]) -> list[int]:
    """The slots of the blocks that the node does not hold."""
    return [slot for slot, root in blocks.items() if not node.custody(root)]


def archived_block(net: Network, archive: Node, size: int = 50_000) -> tuple[str, bytes]:
    """Publishes a block, and waits until only the archive has it."""
    data = block(size)
    root = net[0].publish(net.next_turn(net[0]), data)
    until(lambda: archive.custody(root), 10, "the archive lacks the block")
    until(lambda: not any(node.custody(root) for node in net), 30, "validators keep the block")
    time.sleep(2)
    return root, data
