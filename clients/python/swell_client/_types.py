"""The API's JSON. Roots, keys and other bytes are in hex."""

from typing import Any, Literal, NotRequired, TypedDict


class Validator(TypedDict):
    """One entry of a validator set. One with no address can only dial out."""

    key: str
    stake: int
    address: NotRequired[str]
    region: NotRequired[str]
    bls: NotRequired[str]


class ValidatorSet(TypedDict):
    """Who validates from `first_slot` on. Without a schedule, turns are drawn by stake."""

    first_slot: int
    seed: str
    validators: list[Validator]
    last_slot: NotRequired[int]
    schedule: NotRequired[list[int]]
    slots_per_turn: NotRequired[int]
    proposers_per_slot: NotRequired[int | str]
    told_proposers: NotRequired[bool]


class Header(TypedDict):
    """A block's commitment, signed by its proposer."""

    slot: int
    root: str
    block_bytes: int
    tree: str
    proposer: str
    signature: str


class Receipt(TypedDict):
    """A validator's word that these ranges of chunks, each without its end, are on its disk."""

    signer: str
    chunks: list[list[int]]
    signature: str


class Certificate(TypedDict):
    """Shows that a block can be rebuilt without its proposer, even if `margin` signers fail."""

    header: Header
    margin: int
    receipts: list[Receipt]


class Published(TypedDict):
    """A block on its way. The certificate and the stakes are there once it is dispersed."""

    slot: int
    root: str
    block_bytes: int
    advised_block_bytes: int
    k: int
    n: int
    certificate: NotRequired[Certificate]
    signed_stake: NotRequired[int]
    total_stake: NotRequired[int]


class Verified(TypedDict):
    """What a certificate shows. Compare it with the block for which the certificate was shown."""

    slot: int
    proposer: str
    root: str
    block_bytes: int
    signers: int
    signed_stake: int
    total_stake: int
    threshold: str


class SlotBlock(TypedDict):
    """One block of a slot, and whether its proposer has signed another root there."""

    proposer: str
    root: str
    block_bytes: int
    state: str
    equivocated: bool


class SlotBlocks(TypedDict):
    """What one node knows of a slot. The proposers in `unheard` may have blocks at other nodes."""

    slot: int
    proposers: list[str]
    knows_all_proposers: bool
    blocks: list[SlotBlock]
    unheard: list[str]


class Custody(TypedDict):
    """The chunks of a root that a node has acknowledged."""

    root: str
    slot: int | None
    chunks: list[int]


class Chunk(TypedDict):
    """All that it takes to check one chunk against its root."""

    root: str
    block_bytes: int
    tree: str
    index: int
    group: int
    chunk: str
    proof: str


class SigningStatus(TypedDict):
    """Who allows a node's signatures, and whether it is a spare."""

    guard: str
    role: str
    needs_promotion: bool
    hears_active: bool
    guard_fault: str | None
    guard_floor: int | None
    second_guard_file: str | None
    guard_warning: str | None


class DrainStatus(TypedDict):
    """How far a drain has come, and the roots that it still waits for."""

    draining: bool
    safe_to_wipe: bool
    roots: list[str]


class Block(TypedDict):
    """How far one block has come at a node."""

    slot: int | None
    root: str
    block_bytes: int
    state: str
    verdict_ms: float | None
    custody_chunks: int


class Status(TypedDict):
    """What a chain needs of a node's status. The dictionary has the operator's fields too."""

    key: str
    slot: int
    epoch: int
    validators: int
    ready: bool
    not_ready: NotRequired[dict[str, str]]
    standby: bool
    safe_to_wipe: bool
    next_turn: int | None
    next_turn_in_ms: int | None
    max_block_bytes: int
    advised_block_bytes: int
    backlog_s: float
    up_mbps: float
    down_mbps: float
    followers: int
    signing: SigningStatus
    blocks: list[Block]
    items: dict[str, Any]
    counters: dict[str, Any]


class Event(TypedDict):
    """Something that happened at a node. /openapi.json says which fields each type has."""

    type: str
    id: str
    slot: NotRequired[int | None]
    root: NotRequired[str]
    block_bytes: NotRequired[int]
    proposer: NotRequired[str]
    first_chunk_ms: NotRequired[float]
    last_chunk_ms: NotRequired[float]
    verdict_ms: NotRequired[float]
    valid: NotRequired[bool]
    receipt: NotRequired[Receipt]
    receipt_slot: NotRequired[int]
    headers: NotRequired[list[Header]]
    missed: NotRequired[int]


class StreamEnd(TypedDict):
    """How a stream has ended. Unless it is available, undo whatever was made of its slices."""

    verdict: Literal["available", "invalid", "abandoned", "missing", "expired", "timeout"]
    root: NotRequired[str]
    block_bytes: NotRequired[int]
    reason: NotRequired[str]
    message: NotRequired[str]


class FeedItem(TypedDict):
    """One item of the feed of blocks. /openapi.json says which fields each type has."""

    type: Literal["start", "block", "gap", "outage"]
    cursor: str
    slot: NotRequired[int]
    proposer: NotRequired[str]
    root: NotRequired[str]
    block_bytes: NotRequired[int]
    bytes: NotRequired[bytes]
    late: NotRequired[bool]
    reason: NotRequired[Literal["missing", "invalid", "expired", "lost"]]
    oldest_slot: NotRequired[int]
    first_slot: NotRequired[int]
    last_slot: NotRequired[int]
