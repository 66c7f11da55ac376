"""Nodes stay up, and answer."""

# docs/guarantees.md allows a call so much beyond its timeout.
GRACE_S = 0.5
DEFAULT_TIMEOUTS_MS = {"get": 2000, "certificate": 5000}
# No other call may take this long beyond its timeout. A stream lasts as long as its writer wants.
LONGEST_S = 30
STREAMS = ("read_stream", "write_stream")


def _limit_s(call):
    timeout_ms = call["query"].get("timeout_ms", "")
    timeout_ms = int(timeout_ms) if timeout_ms.isdigit() else DEFAULT_TIMEOUTS_MS.get(call["route"])
    return (timeout_ms or 0) / 1000 + (
        GRACE_S if call["route"] in DEFAULT_TIMEOUTS_MS else LONGEST_S
    )


def calls_end_in_time(history):
    """Only a process that is stopped or paused is excused. A frozen disk or a cut is no excuse."""
    for call in history.answers():
        took, limit = call["end"] - call["t"], _limit_s(call)
        is_late = call["route"] not in STREAMS and took > limit + history.slack_s
        if is_late and history.was_running(call):
            yield call, f"it took {took:.1f} s, and may take {limit:.1f}"


def no_node_aborts(history):
    for entry in history.of("panic", "exit"):
        is_current = history.starts[entry["node"], entry["run"]]["is_current"]
        if is_current and (entry["kind"] == "panic" or entry["code"] < 0):
            yield entry, "the process aborted"
