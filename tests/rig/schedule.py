"""The order in which cases start, so that a run is not much longer than its longest case."""

import pytest


def _seconds(item):
    return max((mark.args[0] for mark in item.iter_markers("seconds")), default=0)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """The longest start first. Each worker is dealt two neighbours at the start, and always holds
    its next case, so each of the longest is followed by one of the shortest."""
    workers = getattr(config, "workerinput", {}).get("workercount", 0)
    items.sort(key=_seconds, reverse=True)
    for nth in range(min(workers, len(items) // 2)):
        items.insert(2 * nth + 1, items.pop())
