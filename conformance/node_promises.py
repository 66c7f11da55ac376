"""Checks that a node stays up, blames nobody, and answers its clients as documented."""

from promises import OWED_S, promise


@promise("8a")
def no_honest_offence(h):
    """Where nobody lies, nobody is charged with an offence, whatever happens to disks."""
    for e in h.ok("status") if "liars" not in h.facts else ():
        offences = e["json"]["counters"]["offences"]
        yield not any(offences.values()), {"node": e["node"], "t": e["t"], **offences}


@promise("8b")
def stays_up(h):
    """No node panics or ends unasked, and each starts again on whatever disk it is left."""
    for e in h.all("exit"):
        asked = [d["how"] for d in h.all("down") if d["node"] == e["node"] and d["t"] <= e["t"]]
        # A node that is told to stop as it starts may not yet be listening for the signal.
        yield (
            e["status"]
            in {"SIGKILL": [-9], "SIGTERM": [0, -15]}.get(asked and asked[-1] or "", []),
            e,
        )
    for e in h.all("log"):
        yield "panicked" not in e["line"], e


@promise("9a")
def documented_answers(h):
    """Requests and commands get the status that the documents give."""
    for e in h.all("http") + h.all("command"):
        if "expect" in e:
            yield e["status"] in e["expect"], e


@promise("9b")
def problems(h):
    """Every answer that is not a success has an `error` and a `message`, and none is a 500."""
    for e in h.all("http"):
        if e["status"] and e["status"] >= 300:
            yield e["status"] != 500 and {"error", "message"} <= set(e.get("json", ())), e


@promise("9c")
def verifiers_agree(h):
    """`swell verify` accepts exactly the certificates that the documents call valid."""
    for e in h.all("command"):
        if "certificate" in e:
            yield (e["status"] == 0) == h.roster.certificate_is_valid(e["certificate"]), e


@promise("9d", timing=True)
def calls_return(h):
    """A live node answers within 12 s when it is given items or a block."""
    for e in h.all("known") + h.all("ahead") + h.all("supply") + h.all("publish"):
        due = e["began"] + OWED_S
        is_plain = "expect" not in e and "wait=" not in e["path"]
        if is_plain and h.live(e["node"], e["began"], min(e["t"], due)):
            yield e["status"] is not None and e["t"] <= due, e
