"""Reading the feed of blocks, over as many connections as that takes."""

import json
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse

from ._http import RETRY_PAUSE_S, Refused
from ._types import FeedItem

Opened = tuple[HTTPConnection, HTTPResponse]

# The statuses that these refusals have if they come before the feed's first line.
STATUSES = {"cursor_unknown": 409, "cursor_expired": 410}


def read_feed(opened: Opened, after: str, reopen: Callable[[str], Opened]) -> Iterator[FeedItem]:
    """Gives each item once. `reopen` opens the feed after a cursor."""
    has_started = False
    while True:
        connection, response = opened
        with closing(connection), response, suppress(OSError, HTTPException):
            while (text := response.readline()).endswith(b"\n"):
                item = json.loads(text)
                match item["type"]:
                    case "end":
                        return
                    case "error" if item["error"] == "stopped":
                        break
                    case "error":
                        word = item["error"]
                        raise Refused(STATUSES.get(word, 503), word, item["message"])
                    case "block":
                        item["bytes"] = response.read(item["block_bytes"])
                        if len(item["bytes"]) < item["block_bytes"]:
                            break
                after = item["cursor"]
                if item["type"] != "idle" and not (item["type"] == "start" and has_started):
                    yield item
                has_started = True
        time.sleep(RETRY_PAUSE_S)
        opened = reopen(after)
