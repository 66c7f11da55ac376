"""What pytest needs to run cases: fixtures, markers, selection and verdicts."""

import functools
import os
import re
import shutil
from collections import Counter

import pytest

import check

from . import builds
from .debts import ask_for_debts
from .liars import Liar
from .network import Network
from .record import Record
from .sandbox import Sandbox

KINDS = {"S": "second_signature", "L": "loss", "K": "unserved", "W": "wrong_answer"}
# Cases share a machine with others, so the checker lets a call be so much later than is promised.
SLACK_S = 3
NETWORK, HAS_FAILED = pytest.StashKey[Network](), pytest.StashKey[bool]()

# Fixtures. Those of the session come first, so they build outside the case's network namespace.


@pytest.fixture(scope="session")
def swell():
    """The program under test."""
    return builds.swell()


@pytest.fixture(scope="session")
def format_3():
    """The last build that wrote this disk format."""
    return builds.earlier(3)


@pytest.fixture(scope="session")
def format_4():
    return builds.earlier(4)


@pytest.fixture(scope="session")
def format_5():
    return builds.earlier(5)


@pytest.fixture(scope="session")
def release():
    """The last release, which has the same wire version and disk format 6."""
    return builds.release()


@pytest.fixture(scope="session", params=list(builds.EARLIER), ids="format_{}".format)
def earlier(request):
    """The case runs once with the build of each earlier disk format."""
    return builds.earlier(request.param)


@pytest.fixture(scope="session")
def rehearsal():
    """A build that stands for a later release of the same wire version."""
    return builds.rehearsal()


@pytest.fixture(scope="session")
def liar():
    """Starts a `Liar`."""
    return functools.partial(Liar, builds.lying_peer("liar"))


@pytest.fixture
def trigger(request):
    """False in the control run, which leaves out the one step that brings the bug about."""
    return not request.config.option.control


@pytest.fixture
def sandbox():
    with Sandbox() as it:
        yield it


@pytest.fixture
def network(request, swell, sandbox):
    """Makes the case's `Network`. If the case fails, its logs and record are kept."""
    record, kept = Record(), _kept_folder(request.node)
    shutil.rmtree(kept, ignore_errors=True)

    def make(count, *flags, build=swell, **options):
        request.node.stash[NETWORK] = Network(sandbox, record, build, count, *flags, **options)
        return request.node.stash[NETWORK]

    yield make
    if request.node.stash.get(HAS_FAILED, False) or request.config.option.keep:
        kept.mkdir(parents=True, exist_ok=True)
        record.save(kept / "record.jsonl")
        for log in sandbox.folder.glob("logs/*.log"):
            shutil.copy(log, kept)


def _kept_folder(item):
    folder = "tests/control-logs" if item.config.option.control else "tests/logs"
    return builds.TARGET / folder / re.sub(r"[^\w.-]+", "-", item.name)[:200]


# Choosing cases.


def pytest_addoption(parser):
    parser.addoption("--bug", help="only these bugs or letters, such as L37,S")
    parser.addoption("--control", action="store_true", help="leave the triggers out")
    parser.addoption("--excuse", action="append", default=[], help="leave this check out")
    parser.addoption("--keep", action="store_true", help="keep logs and records of passes too")


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_auto_num_workers():
    return len(os.sched_getaffinity(0)) // 4 + 1


def _bugs(item):
    return [number for mark in item.iter_markers("bug") for number in mark.args]


def _is_chosen(item, options):
    names = {name for number in _bugs(item) for name in (number, number[0])}
    is_named = not options.bug or names & set(options.bug.split(","))
    return is_named and (not options.control or "trigger" in item.fixturenames)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for item in items:
        for kind in {KINDS.get(number[0]) for number in _bugs(item)} - {None}:
            item.add_marker(kind)
        if item.get_closest_marker("open") and not config.option.control:
            # Some bugs are races, so an open one that does not show fails nothing.
            reason = " ".join(["open", *_bugs(item)])
            item.add_marker(pytest.mark.xfail(raises=AssertionError, reason=reason))
    config.hook.pytest_deselected(items=[it for it in items if not _is_chosen(it, config.option)])
    items[:] = [it for it in items if _is_chosen(it, config.option)]


# Verdicts.


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem):
    """A case that has kept its own promise must also have a sound record."""
    result = yield
    if net := pyfuncitem.stash.get(NETWORK, None):
        ask_for_debts(net, SLACK_S)
        for node in net.nodes:
            node.note_exit()
            for message in re.findall(r"panicked at (.*\n.*)", node.log() if node.run else ""):
                node.note("panic", message=message)
        excused = [mark.args[0] for mark in pyfuncitem.iter_markers("excuse")]
        excused += pyfuncitem.config.option.excuse
        entries, blocks, tally = list(net.record.entries), dict(net.record.blocks), Counter()
        findings = check.judge(entries, blocks, excused, SLACK_S, tally)
        print(f"exercised: {dict(tally)}")
        assert not findings, "the record breaks promises:\n" + "\n".join(map(str, findings[:20]))
    return result


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if (
        call.when == "call"
        and call.excinfo
        and not call.excinfo.errisinstance(pytest.skip.Exception)
    ):
        item.stash[HAS_FAILED] = True
        report.is_failed_setup = not call.excinfo.errisinstance(
            (AssertionError, pytest.fail.Exception)
        )
        if NETWORK in item.stash:
            report.sections.append(("logs and record", str(_kept_folder(item))))
    return report


@pytest.hookimpl(tryfirst=True)
def pytest_report_teststatus(report):
    """Only a failed `assert` shows a bug. Any other exception counts as an error."""
    if report.failed and getattr(report, "is_failed_setup", False):
        return "error", "E", "SET-UP FAILED"
