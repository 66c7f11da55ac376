"""All four validators propose in each told slot. Validator 3 alone has raised `max_block_bytes`,
and publishes a block over the others' limit, which gets no certificate.

The others then refuse the whole list of that slot, with its three certified blocks, for as long as
the slot is live. A chain that needs the list to go on never gets it. With `--control` the block is
within the limit."""

import os
import re
import time

from slots import Network, conclude


def trial(has_trigger):
    flags = "--told-slots", "--proposers-per-slot", "all", "--max-block-bytes", 1_000_000
    with Network(4, *flags) as net:
        raised = f"{net.folder}/raised.toml"
        text = open(net.roster).read()
        open(raised, "w").write(re.sub(r"(max_block_bytes = )\d+", r"\g<1>2000000", text))
        net.each(lambda node: net.start(node, *(["--roster", raised] if node == 3 else [])))
        net.ready(net.nodes)
        net.each(lambda node: net.tell(node, 1))
        for node in range(3):
            net.publish(node, 1, os.urandom(1000))
        net.publish(3, 1, os.urandom(1_100_000 if has_trigger else 900_000), "")
        for _ in range(6):
            time.sleep(10)
            codes = [net.call(node, "/v1/slots/1/blocks")[0] for node in range(3)]
            print("the lists of nodes 0 to 2:", codes)
        return codes == [200] * 3


conclude(trial)
