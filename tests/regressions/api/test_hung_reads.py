"""A disk whose reads hang."""

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from rig import Fault, block, in_parallel, require, until


@pytest.mark.bug("C219")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_a_certificate_is_verified_while_reads_of_chunks_hang(network, trigger):
    net = network(4, *ONE_PROPOSER)
    root, node = first_block(net), net[1]
    certificate = require(node.certificate(root)).json
    until(lambda: node.custody(root), 10, "the node has no custody")
    node.disk.fail(Fault.SLOW_READS, delay_ms=60_000)
    for reply in in_parallel(lambda index: node.chunk(root, index), range(4 if trigger else 3)):
        require(reply.status == 503, "a read does not hang")
    assert node.verify(certificate, seconds=15)


@pytest.mark.bug("W257")
@pytest.mark.seconds(30)
def test_one_read_that_hangs_leaves_no_ready_node_without_its_blocks(network, trigger):
    """All later reads work, and every peer has the blocks. In the control the one read fails."""
    net = network(4, *ONE_PROPOSER).up()
    node, roots = net[1], []
    for slot in (1, 2, 3):
        net.advance(slot)
        roots.append(net[0].publish(slot, block(300_000)))
    until(lambda: all(map(node.custody, roots)), 10, "the node has no custody")
    node.restart()
    net.advance(20)
    node.wait_ready()
    node.disk.fail(Fault.SLOW_READS if trigger else Fault.READS, delay_ms=60_000)
    node.fetch(roots[0], 500)
    node.disk.mend()
    require(node.chunk(roots[2]), "the disk does not read")
    assert node.fetch(roots[2], 15_000) or not node.is_ready()


@pytest.mark.bug("W257")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_one_read_that_hangs_hides_no_other_supply_of_a_ready_node(network, trigger):
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    node = net[1]
    first, second = node.supply(block(300_000)), node.supply(block(300_000))
    node.restart()
    net.advance(20)
    node.wait_ready()
    node.disk.fail(Fault.SLOW_READS if trigger else Fault.READS, delay_ms=60_000)
    node.fetch(first, 500)
    node.disk.mend()
    require(node.chunk(second), "the disk does not read")
    assert net[2].fetch(second, 15_000) or not node.is_ready()


@pytest.mark.bug("C427")
def test_other_blocks_are_read_while_one_read_hangs(network, trigger):
    """Only this node has them. In the control the one read fails."""
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    node, data = net[1], block(300_000)
    first, second = node.supply(block(300_000)), node.supply(data)
    node.restart()
    net.advance(20)
    node.wait_ready()
    node.disk.fail(Fault.SLOW_READS if trigger else Fault.READS, delay_ms=60_000)
    require(not node.fetch(first, 500), "the block was in memory")
    node.disk.mend()
    assert node.get(second, 10_000) == data
    node.kill()
