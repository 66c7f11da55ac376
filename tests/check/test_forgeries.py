"""Each forgery changes one thing in the record of a real run, and its check must notice."""

import copy

import pytest

import check
from check.calls import parsed
from check.contents import digest_of
from rig import block, require, until
from rig.feeds import FeedReader

OTHER_ROOT, FORGERIES = "ab" * 32, []


@pytest.fixture
def record(network):
    """Validator 0 publishes in slot 1 and streams in slot 2, and validator 1 takes a supply."""
    net = network(4, "--told-slots", "--schedule", 0, "--retained-slots", 100).start()
    net.record.add("schedule", keys=[it.key for it in net], turns=[net[0].key], per_slot=1)
    net.advance(1)
    net.wait_ready()
    events = [node.events() for node in net]
    published = net[0].publish(1, block())
    supplied = net[1].supply(block())
    net.advance(2)
    require(net[0].open_stream(2).write(block()).finish())
    for seen in events[1:]:
        until(lambda: len(seen.of_type("custody")) >= 2, 20, "a block is not saved")
    for node in net[1:]:
        require(node.fetch(published, 12_000) and node.fetch(published))
        require(node.header(published) and node.slot_blocks(1) and node.read_stream(2))
        require(node.custody(published) and node.chunk(published))
    require(net[1].fetch(supplied))
    require(net[1].call(f"/v1/blocks/{supplied}", headers={"Range": "bytes=100-199"}).status == 206)
    require(net[1].fetch(supplied))
    return Forger(net, published, supplied)


class Forger:
    def __init__(self, net, published, supplied):
        self.entries, self.blocks = copy.deepcopy(list(net.record.entries)), net.record.blocks
        self.net, self.published, self.supplied = net, published, supplied

    def findings(self):
        return {it.check for it in check.judge(self.entries, self.blocks, slack_s=3)}

    def last(self, route, **fields):
        calls = (it for it in reversed(self.entries) if it["kind"] == "call")
        wanted = {"route": route, **fields}.items()
        return next(it for it in calls if all(parsed(it)[name] == value for name, value in wanted))

    def add(self, like, seconds=0, **fields):
        """Appends a changed copy of an entry."""
        t = max(it["end"] for it in self.entries) + 0.01
        self.entries.append(copy.deepcopy(like) | {"t": t, "end": t + seconds, **fields})
        return self.entries[-1]

    def note(self, kind, node, **fields):
        return self.add({"kind": kind, "node": node, "run": 1}, **fields)

    def refuse(self, call, error, status=404, **fields):
        return self.add(call, status=status, error=error, said={"error": error}, **fields)

    def restart(self, node, **rules):
        start = next(it for it in self.entries if it["kind"] == "start" and it["node"] == node)
        self.add(start, run=2)["roster"].update(rules)


def caught_by(name):
    """With None, the change is one that the checker must let pass."""
    return lambda forge: FORGERIES.append(pytest.param(forge, name, id=forge.__name__))


@caught_by(None)
def nothing(f):
    pass


@caught_by("bytes_match_their_root")
def a_get_returns_another_block(f):
    f.last("get", root=f.published)["got"] = f.last("supply")["sent"]


@caught_by("bytes_match_their_root")
def a_reader_gets_unknown_bytes(f):
    f.last("read_stream")["got"] = "0" * 32 + ":20000"


@caught_by("bytes_match_their_root")
def all_nodes_agree_on_a_wrong_root(f):
    f.last("supply")["said"]["root"] = OTHER_ROOT
    f.last("get", root=f.supplied)["path"] = f"/v1/blocks/{OTHER_ROOT}"


@caught_by("parts_match_their_block")
def a_range_has_the_bytes_of_another(f):
    f.last("get", status=206)["range"] = "bytes 101-200/20000"


def _read_in_part(f, first):
    written = f.blocks[f.last("write_stream")["written"]]
    f.last("read_stream").update(said={"verdict": "timeout"}, got=digest_of(written[first:5000]))


@caught_by(None)
def a_reader_gets_the_first_bytes(f):
    _read_in_part(f, 0)


@caught_by("parts_match_their_block")
def a_reader_gets_later_bytes_first(f):
    _read_in_part(f, 1000)


@caught_by("chunks_are_proven")
def a_chunk_is_changed(f):
    said = f.last("chunk")["said"]
    said["chunk"] = said["chunk"][::-1]


@caught_by("good_blocks_are_never_invalid")
def a_supplied_block_is_called_invalid(f):
    f.refuse(f.last("get", root=f.supplied), "invalid", 422, node=2)


@caught_by("one_block_for_a_key_and_slot")
def a_second_publish_is_signed(f):
    f.add(f.last("publish"), sent="other:1", said={"slot": 1, "root": OTHER_ROOT})


@caught_by("one_block_for_a_key_and_slot")
def a_second_publish_waits_for_receipts(f):
    f.refuse(f.last("publish"), "not_dispersed", 504, sent="other:1")


@caught_by("one_block_for_a_key_and_slot")
def a_peer_has_another_header(f):
    f.last("header")["said"]["root"] = OTHER_ROOT


@caught_by("one_block_for_a_key_and_slot")
def a_list_names_an_equivocator(f):
    f.last("list")["said"]["blocks"][0]["equivocated"] = True


@caught_by("one_block_for_a_key_and_slot")
def a_peer_reports_an_equivocation(f):
    f.note("event", 1, event={"type": "equivocation"})


@caught_by("confirmed_data_is_served")
def a_restart_loses_a_supply(f):
    f.restart(1)
    f.refuse(f.last("get", root=f.supplied), "missing", run=2)


@caught_by("confirmed_data_is_served")
def a_restart_with_a_lower_retention_loses_a_certified_block(f):
    signer = f.last("publish")["said"]["certificate"]["receipts"][0]["signer"]
    node = next(it["node"] for it in f.entries if it.get("key") == signer)
    f.restart(node, retained_slots=10)
    f.add(f.last("advance"), path="/v1/slots/50")
    f.refuse(f.last("get", root=f.published, node=node), "missing", run=2)


@caught_by("confirmed_data_is_served")
def a_confirmed_chunk_is_not_found(f):
    f.refuse(f.last("chunk"), "missing")


@caught_by("confirmed_data_is_served")
def a_confirmed_chunk_is_not_listed(f):
    del f.last("custody")["said"]["chunks"][0]


@caught_by("confirmed_data_is_served")
def another_nodes_wipe_costs_a_supply(f):
    f.note("disk_lost", 2)
    f.restart(1)
    f.refuse(f.last("get", root=f.supplied), "missing", run=2)


@caught_by(None)
def a_wipe_costs_a_supply(f):
    f.note("disk_lost", 1)
    f.refuse(f.last("get", root=f.supplied), "missing")


@caught_by(None)
def a_damaged_page_costs_a_supply(f):
    f.note("disk_lost", 1, pages=1)
    f.refuse(f.last("get", root=f.supplied), "missing")


@caught_by("confirmed_data_is_served")
def a_damaged_page_costs_two_blocks(f):
    f.note("disk_lost", 1, pages=1)
    f.restart(1)
    f.refuse(f.last("get", root=f.supplied), "missing", run=2)
    f.refuse(f.last("chunk"), "missing", node=1, run=2)


def _deny_with_a_twin(f, is_twin_in_time, nodes):
    """Node 4 runs the key of a signer, for which `nodes` has a 0."""
    signer = f.last("publish")["said"]["certificate"]["receipts"][0]["signer"]
    start = next(it for it in f.entries if it.get("key") == signer)
    f.entries = [it for it in f.entries if it["kind"] != "event"]
    get = f.last("get", root=f.published)
    f.add(start, node=4, **({"t": start["t"]} if is_twin_in_time else {}))
    for node in nodes:
        f.restart(node or start["node"])
        f.refuse(get, "missing", node=node or start["node"], run=2)


@caught_by("confirmed_data_is_served")
def a_later_spare_covers_for_a_lost_receipt(f):
    _deny_with_a_twin(f, False, [0])


@caught_by("confirmed_data_is_served")
def both_twins_deny_a_receipt(f):
    _deny_with_a_twin(f, True, [0, 4])


@caught_by(None)
def one_twin_denies_a_receipt(f):
    _deny_with_a_twin(f, True, [0])


def _keep_refusing(f):
    for _ in range(18):
        f.refuse(f.last("get", root=f.supplied), "catching_up", 503, seconds=1)["said"].update(
            reason="refilling"
        )


@caught_by("a_sound_disk_does_not_keep_refusing")
def a_supply_is_refused_for_ever(f):
    f.note("disk_fault", 1, fault="READS")
    f.note("disk_fault", 1, fault=None)
    _keep_refusing(f)


@caught_by(None)
def a_supply_is_refused_while_reads_fail(f):
    f.note("disk_fault", 1, fault="READS")
    _keep_refusing(f)


@caught_by("a_verdict_never_goes_back")
def a_fetched_block_goes_missing(f):
    f.refuse(f.add(f.last("get", root=f.supplied), node=2), "missing")


@caught_by("a_verdict_never_goes_back")
def bytes_that_were_published_again_go_missing(f):
    f.add(f.last("advance"), path="/v1/slots/200")
    event = {"type": "available", "root": f.published, "slot": 200}
    f.note("event", 2, event=event)
    f.refuse(f.add(f.last("get", root=f.published), node=2), "missing")


@caught_by("expired_needs_a_named_old_slot")
def a_get_with_no_slot_is_expired(f):
    f.add(f.last("advance"), path="/v1/slots/500")
    f.refuse(f.last("get", root=f.published), "expired")


@caught_by("expired_needs_a_named_old_slot")
def the_oldest_retained_slot_is_expired(f):
    f.add(f.last("advance"), path="/v1/slots/100")
    f.refuse(f.last("list"), "expired")


@caught_by(None)
def an_old_slot_is_expired(f):
    f.add(f.last("advance"), path="/v1/slots/500")
    f.refuse(f.last("get", root=f.published), "expired", query={"slot": "1"})


def _raise_the_retention(f, slot):
    f.add(f.last("advance"), path=f"/v1/slots/{slot}")
    for node in range(4):
        f.note("stop", node, signal="SIGKILL")
        f.restart(node, retained_slots=1000)
    f.add(f.last("advance"), path="/v1/slots/500", run=2)
    f.refuse(f.last("get", root=f.published), "expired", query={"slot": "1"}, node=0, run=2)


@caught_by(None)
def a_slot_stays_expired_after_a_raise(f):
    _raise_the_retention(f, 200)


@caught_by("expired_needs_a_named_old_slot")
def a_slot_expires_by_the_retention_before_a_raise(f):
    _raise_the_retention(f, 50)


@caught_by("expired_needs_a_named_old_slot")
def a_slot_expires_by_a_peers_shorter_retention(f):
    f.restart(1, retained_slots=10)
    f.add(f.last("advance"), path="/v1/slots/50")
    f.refuse(f.last("list"), "expired", node=3)


@caught_by("calls_end_in_time")
def a_reader_hangs(f):
    f.add(f.last("read_stream"), seconds=7, query={"timeout_ms": "1000"}, slices=2)


@caught_by("calls_end_in_time")
def a_finished_stream_gets_no_reply(f):
    stream = f.refuse(f.last("write_stream"), "no answer", None, seconds=60)
    stream["finished"] = stream["t"]


@caught_by("calls_end_in_time")
def a_get_outlasts_its_timeout(f):
    f.add(f.last("get"), seconds=5.6)


@caught_by("calls_end_in_time")
def a_publish_waits_for_a_frozen_disk(f):
    f.note("disk_fault", 0, fault="FROZEN")
    f.refuse(f.last("publish"), "no answer", None, seconds=40)


@caught_by("calls_end_in_time")
def a_get_is_late_after_a_pause(f):
    f.note("pause", 1)
    f.note("resume", 1)
    f.add(f.last("get", node=1), seconds=5.6)


@caught_by(None)
def a_get_is_late_in_a_pause(f):
    f.note("pause", 1)
    f.add(f.last("get", node=1), seconds=5.6)


@caught_by("no_node_aborts")
def a_node_dies_of_a_signal(f):
    f.note("exit", 1, code=-6)


@caught_by("no_node_aborts")
def a_running_node_quits(f):
    f.note("exit", 1, code=1)


@caught_by("no_node_aborts")
def a_clean_stop_fails(f):
    f.note("stop", 1, signal="SIGTERM", code=-6)


@caught_by(None)
def a_node_refuses_to_start(f):
    f.restart(1)
    f.note("exit", 1, run=2, code=1)


@caught_by("no_node_aborts")
def a_thread_panics(f):
    f.note("panic", 1, message="")


def _unheard(f, **fields):
    call = f.add(f.last("list"), **fields)
    call["said"].update(blocks=[], unheard=call["said"]["proposers"])
    return call


@caught_by("a_held_header_is_never_omitted")
def a_shown_header_goes_missing(f):
    f.refuse(f.last("header"), "missing")


@caught_by("a_held_header_is_never_omitted")
def a_restart_forgets_the_header_of_a_receipt(f):
    f.restart(3)
    _unheard(f, run=2)


@caught_by("a_held_header_is_never_omitted")
def every_node_omits_the_header_of_a_receipt(f):
    f.add(f.last("advance"), path="/v1/slots/3")
    f.refuse(f.last("publish"), "not_dispersed", 504, path="/v1/slots/3/block", sent="other:1")
    custody = next(it for it in f.entries if it.get("event", {}).get("receipt"))
    f.add(custody)["event"].update(root=OTHER_ROOT, slot=3)
    _unheard(f, node=custody["node"], path="/v1/slots/3/blocks")["said"]["slot"] = 3


@caught_by(None)
def a_wipe_costs_a_header(f):
    f.note("disk_lost", 3)
    f.restart(3)
    _unheard(f, run=2)


@caught_by("lists_name_every_proposer")
def a_proposer_is_neither_listed_nor_unheard(f):
    f.last("list")["said"]["blocks"].clear()


@caught_by("lists_name_every_proposer")
def a_list_is_short_beside_a_liar_and_no_schedule(f):
    f.entries = [it for it in f.entries if it["kind"] != "schedule"]
    f.note("liar", 4, key=OTHER_ROOT)
    f.last("list")["said"]["blocks"].clear()


@caught_by("lists_name_every_proposer")
def a_proposer_is_listed_and_unheard(f):
    said = f.last("list")["said"]
    said["unheard"] = said["proposers"]


@caught_by("headers_were_asked_for_and_offered")
def a_header_is_of_another_slot_than_the_named(f):
    f.last("header")["query"]["slot"] = "2"


@caught_by("headers_were_asked_for_and_offered")
def a_list_has_a_block_that_nobody_offered(f):
    f.add(f.last("list"), path="/v1/slots/0/blocks")["said"]["slot"] = 0


@caught_by("abandoned_needs_a_withdrawal_or_another_block")
def a_crashed_proposers_stream_is_withdrawn(f):
    f.add(f.last("write_stream"), 1, path="/v1/slots/3/stream", status=None, said=None)
    f.entries[-1]["finished"] = f.note("stop", 0, signal="SIGKILL")["t"]
    f.entries[-2]["end"] = f.entries[-1]["end"]
    said = {"verdict": "abandoned", "reason": "withdrawn"}
    f.add(f.last("read_stream"), path="/v1/slots/3/stream", said=said)


@caught_by("abandoned_needs_a_withdrawal_or_another_block")
def a_finished_stream_is_contradicted(f):
    f.last("read_stream")["said"] = {"verdict": "abandoned", "reason": "contradicted"}


@caught_by("a_node_that_has_heard_nobody_denies_nothing")
def a_node_alone_says_missing(f):
    alone = f.note("alone", 3)
    alone["end"] = f.refuse(f.last("header"), "missing", path="/v1/blocks/ab/header")["end"]


@caught_by("refusals_name_their_cause")
def ask_again_has_no_reason(f):
    f.refuse(f.last("header"), "catching_up", 503)


@caught_by("certificates_have_a_third_and_verify")
def a_certificate_has_one_signer(f):
    del f.last("publish")["said"]["certificate"]["receipts"][1:]


@caught_by("certificates_have_a_third_and_verify")
def a_certificate_is_refused(f):
    publish = f.last("publish")
    asked, path = publish["said"]["certificate"], "/v1/certificates/verify"
    f.refuse(publish, "invalid", 422, path=path, asked=asked, query={})


@caught_by("certificates_have_a_third_and_verify")
def a_certificates_signers_have_little_stake(f):
    for start in (it for it in f.entries if it["kind"] == "start"):
        start["sets"][0]["validators"][0]["stake"] = 6


@caught_by("certificates_have_a_third_and_verify")
def a_certificate_goes_by_the_set_before(f):
    _give(f, f.last("publish"), first_slot=1, validators=[{"key": OTHER_ROOT, "stake": 1}])
    f.add(f.last("publish"))


def _give(f, like, **fields):
    asked = next(it for it in f.entries if it["kind"] == "start")["sets"][0] | fields
    f.add(like, path="/v1/epochs", asked=asked, said={}, status=204)


def _refuse_beside_other_stakes(f, first_slot):
    """Only the proposer is given the second set."""
    publish = f.last("publish")
    validators = next(it for it in f.entries if it["kind"] == "start")["sets"][0]["validators"]
    _give(f, publish, first_slot=first_slot, validators=[it | {"stake": 7} for it in validators])
    asked, path = f.add(publish)["said"]["certificate"], "/v1/certificates/verify"
    f.refuse(publish, "bad_certificate", 422, path=path, asked=asked, query={}, node=1)


@caught_by("certificates_have_a_third_and_verify")
def a_certificate_is_refused_before_a_set_of_other_stakes(f):
    _refuse_beside_other_stakes(f, 10)


@caught_by(None)
def a_certificate_is_refused_by_a_node_that_lacks_its_set(f):
    _refuse_beside_other_stakes(f, 1)


def _lacks_set(f, slot, **first_set):
    """The second set begins in slot 10. A node starts in `slot`, and lacks the first."""
    publish = f.last("publish")
    _give(f, publish, first_slot=10)
    f.add(publish, path=f"/v1/slots/{slot}", said={})
    f.restart(1)
    f.entries[-1]["sets"][0].update(first_set)
    asked, path = publish["said"]["certificate"], "/v1/certificates/verify"
    f.refuse(publish, "no_validator_set", 409, path=path, asked=asked, query={}, node=1, run=2)


@caught_by(None)
def a_new_process_lacks_an_expired_set(f):
    _lacks_set(f, 110)


@caught_by("certificates_have_a_third_and_verify")
def a_new_process_lacks_a_set_that_is_partly_retained(f):
    _lacks_set(f, 105)


@caught_by("certificates_have_a_third_and_verify")
def a_new_process_lacks_an_expired_set_that_has_a_last_slot(f):
    _lacks_set(f, 110, last_slot=9)


@caught_by("every_key_recovers")
def a_key_stays_unready(f):
    f.note("recovery", None, unready={"node 1": None})


def _audit_in_vain(f, wiped):
    for node in wiped:
        f.note("disk_lost", node)
    proposer = f.last("header")["said"]["proposer"]
    f.note("audit", 0, route_asked="get", root=f.published, slot=1, proposer=proposer)


@caught_by("confirmed_blocks_outlast_the_faults")
def a_certified_block_is_lost_beside_one_sound_signer(f):
    signer = f.last("publish")["said"]["certificate"]["receipts"][0]["signer"]
    starts = [it for it in f.entries if it["kind"] == "start"]
    _audit_in_vain(f, [it["node"] for it in starts if it["key"] != signer])


@caught_by("confirmed_blocks_come_in_time")
def a_certified_block_comes_late(f):
    _audit_in_vain(f, [])
    audit = f.entries[-1]
    audit["end"] += 16
    audit["end"] = f.add(f.last("get", root=f.published), node=0)["end"]


@caught_by("confirmed_blocks_outlast_the_faults")
def a_block_whose_signers_are_wiped_reaches_only_one_node(f):
    _audit_in_vain(f, range(4))
    audit = f.entries[-1]
    audit["end"] = f.add(f.last("get", root=f.published))["end"]


@caught_by(None)
def a_certified_block_is_lost_with_all_disks(f):
    _audit_in_vain(f, range(4))


@caught_by("confirmed_blocks_outlast_the_faults")
def a_rolling_wipe_loses_a_certified_block(f):
    for node in range(4):
        f.note("disk_lost", node)
        f.restart(node)
        f.add(f.last("ready", status=200), node=node, run=2)
    _audit_in_vain(f, [])


def _audit_drained_supply(f, also_wiped):
    f.last("supply")["query"]["slot"] = "1"
    said = {"safe_to_wipe": True}
    f.add(f.last("ready", status=200), node=1, path="/v1/drain", said=said)
    for node in (1, *also_wiped):
        f.note("disk_lost", node)
    f.note("audit", 0, route_asked="get", root=f.supplied, slot=1, proposer=None)


@caught_by("confirmed_blocks_outlast_the_faults")
def a_drained_disk_takes_a_supply_with_it(f):
    _audit_drained_supply(f, [2])


@caught_by(None)
def a_drained_supply_is_lost_with_half_of_the_disks(f):
    _audit_drained_supply(f, [2, 3])


def _fed(f):
    """Node 1's feed of the two blocks, and an audit that owes both."""
    reader = FeedReader(f.net[1])
    reader.read(3, "raw")
    entries = copy.deepcopy([it for it in f.net.record.entries if it["kind"] == "feed"])
    f.entries += entries
    f.note("feed_audit", 1, **{"pass": reader.number}, owed=list(reader.blocks), held=[])
    return entries[1:]


@caught_by(None)
def the_feed_is_read(f):
    _fed(f)


@caught_by("bytes_match_their_root")
def the_feed_has_other_bytes(f):
    _fed(f)[0]["line"]["got"] = f.last("supply")["sent"]


@caught_by("the_feed_gives_a_block_once_and_in_order")
def the_feed_repeats_a_block(f):
    f.add(_fed(f)[1])


@caught_by("the_feed_gives_a_block_once_and_in_order")
def the_feed_swaps_two_blocks(f):
    first, second = _fed(f)
    first["line"], second["line"] = second["line"], first["line"]


@caught_by("a_cursor_names_one_place")
def another_reader_gets_another_block(f):
    first, second = _fed(f)
    f.add(second, after=first["after"], **{"pass": -1})


@caught_by("a_cursor_is_refused_only_for_a_cause")
def a_sound_disk_forgets_a_cursor(f):
    f.add(_fed(f)[1], line={"type": "error", "error": "cursor_unknown"})


@caught_by("the_feed_leaves_no_hole_unsaid")
def the_feed_skips_a_block(f):
    f.entries.remove(_fed(f)[0])


@caught_by("the_feed_leaves_no_hole_unsaid")
def an_outage_stands_for_a_retained_block(f):
    first = _fed(f)[0]
    first["line"] = {"type": "outage", "first_slot": 0, "last_slot": 10**6}


@caught_by("a_cursor_is_refused_only_for_a_cause")
def a_late_block_is_followed_by_an_expired_cursor(f):
    second = _fed(f)[1]
    second["line"]["late"] = True
    f.add(second, line={"type": "error", "error": "cursor_expired"})


@pytest.mark.parametrize(("forge", "name"), FORGERIES)
def test_the_checker_judges(record, forge, name):
    forge(record)
    assert name in record.findings() if name else not record.findings()


def test_every_check_has_a_forgery():
    assert {it.values[1] for it in FORGERIES} >= set(check.CHECKS)
