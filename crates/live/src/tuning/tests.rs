use super::*;

#[test]
fn each_name_sets_one_value_and_each_default_is_allowed() {
    for (name, default) in Tuning::defaults() {
        let mut tuning = Tuning::default();
        assert_eq!(tuning.set(&name, default), Ok(()));
        assert_eq!(tuning.set(&name, MAX_VALUE), Ok(()));
        let changed = tuning.values().into_iter().filter(|(_, entry)| *entry.value == MAX_VALUE);
        assert_eq!(Vec::from_iter(changed.map(|(name, _)| name)), [name]);
    }
}

#[test]
fn an_earlier_name_still_sets_its_value() {
    for (old, new) in RENAMED {
        assert_eq!(Tuning::with([(old, 7.0)]).unwrap(), Tuning::with([(new, 7.0)]).unwrap());
    }
}

#[test]
fn a_senseless_change_is_refused_with_its_reason() {
    let refusal = |name, value| Tuning::with([(name, value)]).unwrap_err().to_string();
    assert!(refusal("no.such_value", 1.0).starts_with("no.such_value is not a tuning value"));
    assert_eq!(
        refusal("overlay.contacts", 0.0),
        "overlay.contacts is 0; it must be between 1 and 1000000"
    );
    for value in [-1.0, f64::NAN, f64::INFINITY] {
        assert!(refusal("fetcher.grace_ms", value).contains("it must be between 0 and"));
    }
    assert!(refusal("egress.queue_ms", 500.0).contains("at least egress.queue_ms"));
    assert!(Tuning::with([("egress.queue_ms", 500.0), ("egress.seed_queue_ms", 500.0)]).is_ok());
}
