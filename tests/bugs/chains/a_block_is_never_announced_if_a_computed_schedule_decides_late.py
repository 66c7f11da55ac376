"""Four embedded validators with computed turns. One's chain decides slot 4's proposer 1.5 s later
than the others', and its schedule answers None until then, as the documents allow. The block is
certified meanwhile. While that slot lasts, the node raises no Available event, lists no block, and
its reader gets nothing. A chain that votes at its reader's end, as streaming_chain.rs does, never
votes.

In the control that chain decides before the block comes."""

import time

from chains import Embedded, conclude, wait


def trial(has_trigger):
    with Embedded() as net:
        nodes = range(4)
        for v in nodes:
            net.start(v, "0:-:0,1,2,3:0", DECIDED="3")
        net.tell(nodes, "slot", 3)
        assert all(net.ask(v, "ready", 20000) == "true" for v in nodes)
        net.tell(range(3 if has_trigger else 4), "decide", 4)
        net.tell(nodes, "slot", 4)
        root = net.ask(0, "disperse", 4, 1, 300_000)
        assert len(root) == 64, root
        time.sleep(1.5)
        net.tell(nodes, "decide", 4)
        # Telling the slot again does not help.
        net.tell(nodes, "slot", 4)
        end, blocks = net.ask(3, "read", 4, 15000), net.ask(3, "blocks", 4)
        has_event = wait(lambda: "Available { slot: 4" in net.events(3), 2)
        print(
            f"ready: {net.ask(3, 'ready', 500)}\nthe reader: {end}\nslot_blocks: {blocks}\nheader's"
            f" slot: {net.ask(3, 'header', root)}\nan Available event: {has_event}"
        )
        return end.startswith("Available") and has_event and "blocks: []" not in blocks


conclude(trial)
