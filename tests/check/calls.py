"""What a recorded call asked for."""

import re

ROUTES = {
    "advance": r"POST /v1/slots/(?P<slot>\d+)",
    "give": r"POST /v1/epochs",
    "publish": r"POST /v1/slots/(?P<slot>\d+)/block",
    "write_stream": r"POST /v1/slots/(?P<slot>\d+)/stream",
    "read_stream": r"GET /v1/slots/(?P<slot>\d+)/stream",
    "list": r"GET /v1/slots/(?P<slot>\d+)/blocks",
    "supply": r"POST /v1/blocks",
    "get": r"GET /v1/blocks/(?P<root>\w+)",
    "header": r"GET /v1/blocks/(?P<root>\w+)/header",
    "certificate": r"GET /v1/blocks/(?P<root>\w+)/certificate",
    "verify": r"POST /v1/certificates/verify",
    "ready": r"GET /readyz",
    "custody": r"GET /v1/blocks/(?P<root>\w+)/custody",
    "chunk": r"GET /v1/blocks/(?P<root>\w+)/chunks/(?P<index>\d+)",
}
PATTERNS = {name: re.compile(pattern) for name, pattern in ROUTES.items()}


def parsed(call):
    """The call, with its `route`, and the `slot`, `root` and `index` that it names, or None."""
    line, route, named = f"{call['method']} {call['path']}", "other", {}
    for name, pattern in PATTERNS.items():
        if found := pattern.fullmatch(line):
            route, named = name, found.groupdict()
            break
    named = {"slot": call["query"].get("slot"), "index": ""} | named
    numbers = {
        it: int(named[it]) if (named[it] or "").isdigit() else None for it in ("slot", "index")
    }
    said = call.get("said") if isinstance(call.get("said"), dict) else {}
    return call | numbers | {"route": route, "root": named.get("root"), "said": said}
