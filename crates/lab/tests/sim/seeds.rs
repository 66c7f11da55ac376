//! The search over seeds, as far as every test run can afford it.

use swell_lab::plan::{Overrides, Plan};
use swell_lab::scenario::Scenario;
use swell_lab::search::{scenario, search};

use crate::harness::{Evicting, run_meddled};

#[test]
fn three_hundred_seeds_break_no_promise_and_test_them_all() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(0..300, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 280, "only {} seeds could be run", findings.ran);
    for (predicate, seeds) in findings.exercised {
        assert!(seeds > 0, "no seed put {predicate} to the test");
    }
}

#[test]
fn a_hundred_seeds_that_leave_nothing_but_custody_break_no_promise() {
    let report = |seed, verdicts: &_| eprintln!("seed {seed}:\n{verdicts}");
    let findings = search(500_000..500_100, rayon::current_num_threads().min(8), report);
    assert_eq!(findings.failed, [0; 0]);
    assert!(findings.ran >= 90, "only {} seeds could be run", findings.ran);
    assert!(findings.exercised.iter().any(|(id, seeds)| *id == "P2c" && *seeds >= 90));
}

/// A node that is told that its archive has a block lets go of it, and must then do without.
#[test]
fn seeds_with_no_archive_hold_even_if_nothing_stays_in_memory() {
    let bare = (0..300).chain([10472]).map(scenario).filter(|s| s.node.archive_mb == Some(0));
    let plans: Vec<_> = bare.filter_map(|s| Plan::resolve(&s, Overrides::default()).ok()).collect();
    assert!(plans.len() >= 50);
    plans.into_iter().for_each(|plan| _ = run_meddled(plan, |_| Evicting).holds(&[]));
}

/// Seeds that once broke a promise, with what they found.
const REGRESSIONS: [(&[u64], &str); 12] = [
    (&[1803, 2973, 8733], "a first Sync was lost with its connection, so the node never published"),
    (&[3271, 6897, 7134], "the simulated client did not try again while its node caught up"),
    (&[1751, 1910, 2429, 2571], "entries that withheld kept most of a block from getting out"),
    (&[1726], "the only node that knew a header was not linked, and was never dialled"),
    (&[418, 895, 1722, 1735, 2585], "leeches starved the fetching of old blocks"),
    (&[69, 2778], "a proposer that restarted forgot what it had uploaded"),
    (&[15458, 19645], "chunks went to a new entry, and their proofs stayed with the failed one"),
    (&[13332, 13683, 14234], "the checker charged other roots' pieces to the proposer's block"),
    (&[32423, 40573, 52368], "the same, for a dead proposer, a late block and two equal blocks"),
    (&[10472, 24887, 39244, 41221, 46254, 80436], "a block that was not archived left memory"),
    (&[18725, 37022, 85289], "leeches and handshakes took a proposer over its cap"),
    (&[516445], "seeds went back to a convicted entry whenever the honest ones were busy"),
];

#[test]
fn seeds_that_once_failed_pass() {
    for (seeds, finding) in REGRESSIONS {
        for &seed in seeds {
            let findings = search(seed..seed + 1, 1, |_, verdicts| eprintln!("{verdicts}"));
            assert!(findings.ran == 1 && findings.failed.is_empty(), "seed {seed}: {finding}");
        }
    }
}

#[test]
fn a_dumped_seed_is_the_same_scenario() {
    for seed in 0..200 {
        let dumped = toml::to_string(&scenario(seed)).unwrap();
        assert_eq!(Scenario::parse(&dumped).unwrap(), scenario(seed), "seed {seed}");
    }
}
