"""Lying validators, and proposers that encode wrongly or sign twice."""

import asyncio
import json

from network import KEEP_ASKING_S, PATIENCE_S
from promises import MEND_S

FLAWS = ["one-bad-chunk", "bad-parity", "spliced", "false-length", "dirty-padding"]
LIES = ["corrupt-chunk", "corrupt-proof", "corrupt-header", "withhold", "false-holdings"]


async def crooked(net, quick, roots=2, upstreams=()):
    """Only the testnet has liars and crooked proposers, so it runs the nodes. The clients are ours."""
    count, liars, latecomer = 16, list(range(11, 16)), 10
    # Validator i proposes block i: five that are inconsistent, several roots at once, and honest ones.
    conducts = (
        [f'{{ inconsistent = "{flaw}" }}' for flaw in FLAWS]
        + [f"{{ equivocate = {roots} }}"]
        + ['"honest"'] * 3
    )
    scenario = net.work / "crooked.toml"
    scenario.write_text(
        f'tail_s = 600\n[validators]\ncount = {count}\nclasses = [{{ name = "all", mbps = 50 }}]\n'
        f'[network]\nregions = "world"\nloss = {{ rate = 0.05 }}\n[node]\nslot_s = 3\n'
        f"[[adversaries]]\nwho = {{ list = {liars} }}\ndo = {json.dumps(LIES)}\n"
        f'[[events]]\nat_s = -3\nfor_s = 24\ndo = "kill"\nwho = {{ list = [{latecomer}] }}\n'
        + "".join(
            "[[followers]]\ncount = 1\nclasses = [{ mbps = 50 }]\n"
            f"upstreams = [{{ list = {listed}, count = {len(listed)} }}]\n"
            for listed in upstreams
        )
        + "".join(
            f"[[blocks.list]]\nslot = {i}\nproposer = {i}\nconduct = {conduct}\n"
            f"size_mb = {0.1 if i < len(FLAWS) else 0.6}\n"
            for i, conduct in enumerate(conducts)
        )
    )
    net.processes["testnet"] = await net.spawn(
        "testnet", scenario, "--out", net.work / "run", "--data", net.work
    )
    listing = net.work / "run" / "nodes.json"
    async with asyncio.timeout(PATIENCE_S):
        while not listing.exists():
            await asyncio.sleep(0.2)
    await asyncio.sleep(0.2)
    net.attach(
        [net.work / node["config"] for node in json.loads(listing.read_text())],
        liars=liars,
        inconsistent=list(range(len(FLAWS))),
        equivocators=[len(FLAWS)],
        upstreams=upstreams,
    )
    asked, last_block = {}, asyncio.Event()

    async def ask(node, root):
        status = await net.fetch(node, root, MEND_S + 2 if node >= count else KEEP_ASKING_S)
        if status == 422:
            await net.call(node, f"/v1/blocks/{root}/evidence")
        elif status == 200:
            await net.read_back(node, root)
        await net.call(node, f"/v1/blocks/{root}/header")

    def on_event(_, event):
        if event["type"] == "announced" and event["root"] not in asked:
            proposer = net.roster.keys.index(event["proposer"])
            # A proposer is no honest witness to its own block.
            asked[event["root"]] = net.background(
                net.each(ask, net.live - {proposer}, event["root"])
            )
            if proposer == len(conducts) - 1:
                last_block.set()

    net.on_event = on_event
    await net.each(net.join, {*net.nodes, *net.followers} - {*liars, latecomer})
    await asyncio.wait([net.background(last_block.wait())], timeout=2 * PATIENCE_S)
    await asyncio.gather(*asked.values())
    await net.join(latecomer)
    await asyncio.gather(*(ask(latecomer, root) for root in asked))
    await net.statuses()


async def crooked_with_followers(net, quick):
    """The same with five roots in one slot, and followers that have liars for upstreams."""
    await crooked(net, quick, roots=5, upstreams=[[9, 11, 12, 13], [9], [14, 15]])
