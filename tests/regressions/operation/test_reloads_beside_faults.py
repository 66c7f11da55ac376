"""A reload meets a disk that has trouble just then."""

import time

import pytest

from regressions.chains import ONE_PROPOSER, first_block
from regressions.steps import change_roster
from rig import Fault, happens, until


@pytest.mark.bug("C218")
def test_a_reload_during_a_stall_of_the_disk_takes_its_epoch(network, trigger):
    """A disk that fails outright, as in the control, does not keep the epoch out."""
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    net[1].disk.fail(Fault.FROZEN if trigger else Fault.DEAD)
    change_roster(net, "--at-slot", 10)
    time.sleep(12)
    net[1].disk.mend()
    time.sleep(3)
    net.advance(10)
    time.sleep(2)
    assert happens(net[1].is_ready, 10), net[1].readiness()


@pytest.mark.bug("W256")
def test_a_node_that_cannot_write_a_set_is_not_ready(network, trigger):
    """In the control the chain goes on, so that another file cannot be written either."""
    net = network(4, *ONE_PROPOSER)
    first_block(net)
    time.sleep(2)
    net[1].disk.fail(Fault.DEAD)
    change_roster(net, "--at-slot", 10)
    until(lambda: net[1].metric("swell_store_healthy") == 0, 10, "the node sees no fault")
    if not trigger:
        net.advance(2)
    assert happens(lambda: not net[1].is_ready(), 10), net[1].status()["store"]["fault"]
