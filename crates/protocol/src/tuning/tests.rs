use super::*;

#[test]
fn each_name_sets_one_value_and_an_unknown_name_sets_none() {
    let names: Vec<_> = Tuning::default().values().into_iter().map(|(name, _)| name).collect();
    assert!(names.iter().any(|name| name.starts_with("egress.")));
    for name in names {
        let mut tuning = Tuning::default();
        assert!(tuning.set(&name, -1.0) && !tuning.set("no.such_value", -1.0));
        let changed = tuning.values().into_iter().filter(|(_, value)| **value == -1.0);
        assert_eq!(Vec::from_iter(changed.map(|(name, _)| name)), [name]);
    }
}
