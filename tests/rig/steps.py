"""What the steps of a case are made of: preconditions, waits, threads and random blocks.

A case states its promise with `assert`. Whatever must merely hold for the case to say anything goes
through `require` or `until`, so that a failed set-up is never taken for the bug.
"""

import os
import threading
import time
from concurrent.futures import Future


class SetupError(Exception):
    """The case did not reach the state that it is about."""


def require(condition, what="a precondition does not hold"):
    """Returns `condition` if that is true, and otherwise fails the set-up."""
    if not condition:
        raise SetupError(f"{what}: {condition!r}" if condition not in (False, None) else what)
    return condition


def happens(condition, seconds, pause=0.05):
    """Whether `condition()` becomes true within so many seconds."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() >= end:
            return False
        time.sleep(pause)
    return True


def until(condition, seconds, what, pause=0.05):
    """Waits for `condition()`, and fails the set-up with `what` if it stays false."""
    require(happens(condition, seconds, pause), what)


def background(function, *arguments, **keywords):
    """Calls a function in a thread. Returns a future, whose `result()` waits for it."""
    future = Future()

    def work():
        try:
            future.set_result(function(*arguments, **keywords))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=work, daemon=True).start()
    return future


def in_parallel(function, items):
    """Like `map`, with a thread for each item."""
    return [it.result() for it in [background(function, item) for item in items]]


def block(size=20_000):
    """Bytes that no other call returns."""
    return os.urandom(size)
