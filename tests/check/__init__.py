"""The checker of the rig's record. It shares no code with Swell. README.md lists its checks.

A check takes the `History` of a record, and yields each entry that breaks its promise, with what is
wrong. It excuses a node only for a fault that the record shows.
"""

from typing import NamedTuple

from . import (
    answers,
    certificates,
    contents,
    custody,
    feeds,
    headers,
    liveness,
    recovery,
    signatures,
)
from .history import History

CHECKS = {
    check.__name__: check
    for check in (
        contents.bytes_match_their_root,
        contents.parts_match_their_block,
        contents.chunks_are_proven,
        contents.good_blocks_are_never_invalid,
        signatures.one_block_for_a_key_and_slot,
        custody.confirmed_data_is_served,
        custody.a_sound_disk_does_not_keep_refusing,
        answers.a_verdict_never_goes_back,
        answers.expired_needs_a_named_old_slot,
        answers.abandoned_needs_a_withdrawal_or_another_block,
        answers.a_node_that_has_heard_nobody_denies_nothing,
        answers.refusals_name_their_cause,
        headers.a_held_header_is_never_omitted,
        headers.lists_name_every_proposer,
        headers.headers_were_asked_for_and_offered,
        certificates.certificates_have_a_third_and_verify,
        liveness.calls_end_in_time,
        liveness.no_node_aborts,
        recovery.every_key_recovers,
        recovery.confirmed_blocks_outlast_the_faults,
        recovery.confirmed_blocks_come_in_time,
        feeds.the_feed_gives_a_block_once_and_in_order,
        feeds.a_cursor_names_one_place,
        feeds.a_cursor_is_refused_only_for_a_cause,
        feeds.the_feed_leaves_no_hole_unsaid,
    )
}


class Finding(NamedTuple):
    check: str
    what: str
    entry: dict

    def __str__(self):
        return f"{self.check}: {self.what}: {str(self.entry)[:500]}"


def judge(entries, blocks=None, excused=(), slack_s=0.0, tally=None):
    """Returns every broken promise. `blocks` has the bytes behind some digests. A call may be
    `slack_s` later than is promised, for a machine that runs other tests too. The
    counter `tally` gets how often each promise was put to the test."""
    if unknown := set(excused) - set(CHECKS):
        raise ValueError(f"there is no check {unknown}")
    history = History(entries, blocks or {}, slack_s, tally)
    return [
        Finding(name, what, entry)
        for name, check in CHECKS.items()
        if name not in excused
        for entry, what in check(history)
    ]
