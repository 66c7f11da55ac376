"""Checks of what docs/proposers.md promises. Each proposer's block also meets every other check."""
# mypy: allow-untyped-calls, allow-untyped-decorators

from collections.abc import Iterator

from aggregates import Json, signers, threshold
from history import History
from promises import promise
from tamper import FORGERIES

Cases = Iterator[tuple[bool, Json]]


def _name(block: Json) -> tuple[int, str, str]:
    return block["slot"], block["proposer"], block["root"]


@promise("15a")
def aggregates_are_valid(h: History) -> Cases:
    """An aggregate certificate is valid, for the block and the threshold that were asked for."""
    for e in h.ok("certificate"):
        is_enough = threshold(h.roster, e["json"]) in ("two_thirds", e["threshold"])
        yield is_enough and _name(e["json"]["header"]) == _name(e["block"]), e


@promise("15b")
def nodes_verify_aggregates(h: History) -> Cases:
    """A node accepts exactly the aggregates that the documents call valid, and names their blocks."""
    for e in h.all("verify"):
        shown, answer = e["certificate"], e.get("json", {})
        if met := threshold(h.roster, shown):
            due = _name(shown["header"]), met, len(signers(shown))
            said = e["status"] == 200 and (_name(answer), answer["threshold"], answer["signers"])
            yield said == due, e
        else:
            yield e["status"] == 422, e


@promise("15c")
def slots_list_their_blocks(h: History) -> Cases:
    """A slot's list has its scheduled proposers, its certified blocks, and none that was not published."""
    for e in h.ok("list"):
        slot, keys = e["slot"], h.roster.keys
        listed = {_name(block | {"slot": slot}) for block in e["json"]["blocks"]}
        offers = [it for it in h.all("publish") if it["slot"] == slot]
        sent = {(slot, keys[it["node"]], h.root_of(it["sent"])) for it in offers}
        certified = {_name(it["block"]) for it in h.ok("certificate") if it["t"] < e["began"]}
        scheduled = [keys[node] for node in h.roster.proposers(slot)]
        yield e["json"]["proposers"] == scheduled and certified & sent <= listed <= sent, e


FORGERIES.update(
    {
        "15a": lambda _, e: e["json"]["aggregate"].update(signers="01"),
        "15b": lambda _, e: e.update(status=422 if e["status"] == 200 else 200),
        "15c": lambda _, e: e["json"].update(blocks=[]),
    }
)
