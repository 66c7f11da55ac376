"""Asks random nodes about earlier slots, all through a history. answers.py judges the replies."""
# mypy: allow-untyped-calls

import asyncio
import copy
import json
import random

import streams
from cluster import Node
from handover import Record

# The time between two questions.
ASK_SECONDS = 0.1


def tampered(certificate: Record, rng: random.Random) -> Record:
    """A copy in which one digit of one signature is changed."""
    forged = copy.deepcopy(certificate)
    part = rng.choice([forged["header"], *(forged.get("receipts") or [forged["aggregate"]])])
    digits = part["signature"]
    part["signature"] = digits[:9] + ("1" if digits[9] == "0" else "0") + digits[10:]
    return forged


class Player(streams.Player):
    """The whole player. Its questions have dice of their own, and change no seed's faults."""

    async def watch(self) -> None:
        self.spawn(self.keep_asking())
        await super().watch()

    async def start(self, node: Node) -> None:
        await super().start(node)
        if self.begun:
            self.spawn(self.ask_once_ready(node, node.run))

    async def ask_once_ready(self, node: Node, run: int) -> None:
        """A node that says "ready" too early may be right a moment later, so this asks at once."""
        rng = random.Random(f"questions {self.plan['seed']} {node.number} {run}")
        turns = [it for it in self.begun if self.model.must_be_known(it, self.now())]
        while turns and (await node.call("GET", "/readyz"))[0] == 503 and node.run == run:
            await asyncio.sleep(ASK_SECONDS)
        for turn in turns[-2:] + rng.sample(turns, min(2, len(turns))):
            for ask in self.ask_share, self.ask_list, self.ask_header:
                self.spawn(ask(node, turn, rng))

    async def keep_asking(self) -> None:
        rng = random.Random(f"questions {self.plan['seed']}")
        kinds = [self.ask_list, self.ask_header, self.ask_share]
        # These two may make a node fetch the block, which can mend what was not saved.
        if "hands_off" not in self.plan["features"]:
            kinds += [self.ask_certificate, self.ask_stream]
        while True:
            await asyncio.sleep(ASK_SECONDS)
            turns = [turn for turn in self.begun if turn.get("block") in self.model.roots]
            retained = [it for it in turns if self.model.is_retained(it["slot"], self.now())]
            if among := rng.choice([turns, turns[-8:], retained, retained]):
                # A node that has just had a fault is the likeliest to be wrong.
                shaken = [it for it in self.nodes if self.model.is_shaken(it.number)]
                node = rng.choice(rng.choice([shaken or self.nodes, self.nodes]))
                self.spawn(rng.choice(kinds)(node, rng.choice(among), rng))

    async def do_examine(self, action: Record, rng: random.Random) -> None:
        """In a calm network, every node must answer each question about a certified block."""
        turns = [it for it in self.begun if self.model.must_be_known(it, self.now())]
        works = []
        for node in rng.sample(self.nodes, min(len(self.nodes), 10)) if turns else []:
            turn = rng.choice(turns[-5:])
            kinds = {"a slot's list": self.ask_list, "a header": self.ask_header}
            if self.model.can_certify(turn["proposer"], turn["slot"]):
                kinds["a certificate"] = self.ask_certificate
            for what, ask in kinds.items():
                works.append(self.insist(node, what, ask, node, turn, rng, slot=turn["slot"]))
        await asyncio.gather(*works)

    async def do_calm(self, action: Record, rng: random.Random) -> None:
        await super().do_calm(action, rng)
        if action is [it for it in self.plan["actions"] if it["do"] == "calm"][-1]:
            await self.do_examine(action, rng)

    async def ask_list(self, node: Node, turn: Record, rng: random.Random) -> Record:
        def read(body: bytes) -> Record:
            answer = json.loads(body)
            return {
                "proposers": [self.number_of(key) for key in answer["proposers"]],
                "listed": [[self.number_of(it["proposer"]), it["root"]] for it in answer["blocks"]],
                "unheard": [self.number_of(key) for key in answer.get("unheard", [])],
                "knows_all": answer.get("knows_all_proposers", False),
                "equivocated": any(it["equivocated"] for it in answer["blocks"]),
            }

        path = f"/v1/slots/{turn['slot']}/blocks"
        return dict(await self.call("list", node, "GET", path, read=read, slot=turn["slot"]))

    async def ask_header(self, node: Node, turn: Record, rng: random.Random) -> Record:
        return dict(await self.header(node, turn["block"]))

    async def ask_stream(self, node: Node, turn: Record, rng: random.Random) -> Record:
        await self.read_stream(node, turn["slot"])
        return {}

    async def ask_share(self, node: Node, turn: Record, rng: random.Random) -> Record:
        """Reads a block's custody between two statuses that say "ready"."""
        before = await self.status(node)
        if before.get("ready"):
            listed, after = await self.custody(node, turn["block"]), await self.status(node)
            if listed["status"] == 200 and after.get("ready") and after["run"] == before["run"]:
                details = {"slot": turn["slot"], "block": turn["block"], "chunks": listed["chunks"]}
                self.note("share", node, since=before["t0"], refill=after["refill"], **details)
        return {}

    async def ask_certificate(self, node: Node, turn: Record, rng: random.Random) -> Record:
        """Has one node gather a certificate, and another verify it and a forgery of it."""
        certificate: Record = {}

        def read(body: bytes) -> Record:
            certificate.update(json.loads(body))
            receipts = self.receipts_of(certificate) if "receipts" in certificate else None
            return {"subject": self.subject_of(certificate["header"]), "receipts": receipts}

        def read_verdict(body: bytes) -> Record:
            answer = json.loads(body)
            stakes = {it: answer[it] for it in ("signed_stake", "total_stake")}
            return {"shown": self.subject_of(answer), "met": answer["threshold"], **stakes}

        threshold = rng.choice(["one_third", "one_third", "two_thirds"])
        details = {"slot": turn["slot"], "block": turn["block"], "threshold": threshold}
        path = f"/v1/blocks/{self.model.roots[turn['block']]}/certificate"
        path += f"?slot={turn['slot']}&threshold={threshold}&timeout_ms=3000"
        got = await self.call("certificate", node, "GET", path, read=read, timeout=3000, **details)
        if got["status"] == 200:
            judge, path = rng.choice(self.nodes), "/v1/certificates/verify"
            details.update(subject=got["subject"], maker=node.number, made_at=got["t0"])
            for body in certificate, tampered(certificate, rng):
                details["is_forged"] = body is not certificate
                await self.call("verify", judge, "POST", path, body, read_verdict, **details)
        return dict(got)
