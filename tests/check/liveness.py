"""Nodes stay up, and answer."""

import signal

from .history import process_of

# docs/guarantees.md allows a call so much beyond its timeout.
GRACE_S = 0.5
DEFAULT_TIMEOUTS_MS = {"get": 2000, "certificate": 5000, "read_stream": 60_000}
# No other call may take this long beyond its timeout.
LONGEST_S = 30


def _limit_s(call):
    """A reader's timeout is for each slice, and for the end."""
    timeout_ms = call["query"].get("timeout_ms", "")
    timeout_ms = int(timeout_ms) if timeout_ms.isdigit() else DEFAULT_TIMEOUTS_MS.get(call["route"])
    grace_s = GRACE_S if call["route"] in DEFAULT_TIMEOUTS_MS else LONGEST_S
    return (timeout_ms or 0) / 1000 * (1 + call.get("slices", 0)) + grace_s


def calls_end_in_time(history):
    """Only a process that is stopped or paused is excused. A frozen disk or a cut is no excuse.
    A stream's writer is owed its reply from when it has finished."""
    for call in history.answers():
        began = call.get("finished", call["end"]) if call["route"] == "write_stream" else call["t"]
        took, limit = call["end"] - began, _limit_s(call)
        if took > limit + history.slack_s and history.was_running(call):
            yield call, f"it took {took:.1f} s, and may take {limit:.1f}"


def no_node_aborts(history):
    """A process may refuse to start. Once it has answered, it ends only when it is told to."""
    answered = {process_of(it) for it in history.calls() if it["status"]}
    for entry in history.of("panic", "exit", "stop"):
        if not history.is_current(entry):
            continue
        if entry["kind"] == "panic":
            yield entry, "a thread panicked"
        elif entry["kind"] == "exit" and (entry["code"] < 0 or process_of(entry) in answered):
            yield entry, "the process ended by itself"
        elif entry["kind"] == "stop" and process_of(entry) in answered:
            is_killed = entry["signal"] != "SIGTERM"
            if entry.get("code") not in (None, 0, -signal.Signals[entry["signal"]] * is_killed):
                yield entry, "the process did not stop cleanly"
