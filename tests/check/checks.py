"""The promises. Each check yields an entry that breaks one, and what is wrong with it."""


def no_node_aborts(history):
    for entry in history.entries:
        if entry["kind"] == "panic" or entry["kind"] == "exit" and entry["code"] < 0:
            yield entry, "the process aborted"


CHECKS = {it.__name__: it for it in [no_node_aborts]}
