"""The command line and the Go client keep the promises of the API."""

import subprocess
import threading

import pytest

from regressions.api.clients import go_program, run_go
from rig import background, block, require, until

SIZE = 4_000_000


@pytest.mark.bug("W239")
@pytest.mark.seconds(20)
def test_a_file_of_swell_follow_is_whole_once_its_line_is_printed(network, trigger):
    """Two proposers publish the same bytes in one slot. In the control their bytes differ."""
    net = network(4, "--told-slots", "--proposers-per-slot", 2, "--schedule", "0,1").start()
    net.advance(1)
    net.wait_ready()
    out, short = net.sandbox.folder / "blocks", set()
    words = net[2].build, "follow", "--out", out, "--config", net[2].config
    follow = net.sandbox.spawn(*words, stdout=subprocess.PIPE, text=True)
    slots, has_ended, names = range(1, 7), threading.Event(), []
    net.sandbox.callback(has_ended.set)

    def take_lines():
        for line in follow.stdout:
            slot, _, root, *_ = line.split()
            names.append(f"{slot}-{root}")

    def read_files():
        while not has_ended.is_set():
            for name in names[-2:]:
                if (length := len((out / name).read_bytes())) != SIZE:
                    short.add((name[:12], length))

    background(take_lines), background(read_files)
    for slot in slots:
        net.advance(slot)
        data = block(SIZE)
        net[0].publish(slot, data)
        net[1].publish(slot, data if trigger else block(SIZE))
    until(lambda: len(names) == 2 * len(slots), 20, "swell follow does not give all blocks")
    has_ended.set()
    assert not short


@pytest.mark.bug("W240")
@pytest.mark.nightly
@pytest.mark.seconds(30)
def test_a_go_chain_that_leaves_out_told_proposers_is_refused(network, trigger):
    """The control sends the same fields over plain HTTP."""
    net = network(4, "--told-slots", "--told-proposers").start()
    net.advance(1, proposer=net[0])
    net.wait_ready()
    epoch = net.epoch(20, net[:])
    if not trigger:
        assert net[0].call("/v1/epochs", epoch).status == 400
        return
    entries = ", ".join(
        f'{{Key: "{it["key"]}", Address: "{it["address"]}", Stake: 1}}'
        for it in epoch["validators"]
    )
    program = go_program(net, "errors", f"""
        set := swell.ValidatorSet{{
            FirstSlot: 20, Seed: "{epoch["seed"]}", Validators: []swell.Validator{{{entries}}},
        }}
        if err := node.SetValidators(ctx, set); err == nil {{
            os.Exit(7)
        }} else if !errors.Is(err, swell.ErrBadRequest) {{
            panic(err)
        }}""")  # fmt: skip
    code = run_go(program, net[0]).wait(30)
    require(code in (0, 7), "the program fails")
    if code:
        named = [net[0].call("/v1/slots/20/proposer", {"key": it.key}).error for it in net]
        mended = net[0].call("/v1/epochs", epoch | {"told_proposers": True})
        print(f"naming each proposer gives {named}; giving the set again gives {mended}")
    assert code == 0, "the node has taken a set whose turns are drawn by stake"
