"""A client of a Swell node's HTTP API. It needs only the standard library."""

from ._client import Swell
from ._http import Refused
from ._types import (
    Block,
    Certificate,
    Chunk,
    Custody,
    DrainStatus,
    Event,
    FeedItem,
    Header,
    Published,
    Receipt,
    SigningStatus,
    SlotBlock,
    SlotBlocks,
    Status,
    StreamEnd,
    Validator,
    ValidatorSet,
    Verified,
)

__all__ = [
    "Block",
    "Certificate",
    "Chunk",
    "Custody",
    "DrainStatus",
    "Event",
    "FeedItem",
    "Header",
    "Published",
    "Receipt",
    "Refused",
    "SigningStatus",
    "SlotBlock",
    "SlotBlocks",
    "Status",
    "StreamEnd",
    "Swell",
    "Validator",
    "ValidatorSet",
    "Verified",
]
