use super::*;
use crate::fixture::set;

#[test]
fn every_question_is_answered_rightly_across_the_ends_of_words() {
    let ends = [0, 1, 63, 64, 65, 127, 128, 200];
    let runs = || ends.into_iter().flat_map(|start| ends.map(|end| start..end));
    for (a, b) in runs().flat_map(|a| runs().map(move |b| (a.clone(), b))) {
        let shared = a.start.max(b.start)..a.end.min(b.end);
        let first = set(a.clone());
        let second = set(b.clone());
        assert_eq!(first.intersection(&second), shared.clone().collect());
        assert_eq!(first.first_common(&second), shared.clone().next());
        assert_eq!(first.is_subset(&second), shared.len() == a.len());
        assert_eq!(first.difference(&second), a.clone().filter(|i| !b.contains(i)).collect());
        assert_eq!(first.end(), a.clone().last().map_or(0, |last| last + 1));
        assert_eq!(first.is_empty(), a.is_empty());
        assert_eq!(first == second, a.eq(b));
    }
}

#[test]
fn adding_and_removing_say_whether_they_changed_anything() {
    let mut members = set(60..70);
    assert!(members.insert(300) && !members.insert(300));
    assert!(members.remove(64) && !members.remove(64) && !members.remove(9999));
    members.insert_run(58..62);
    members.add_all(&set(69..71));
    assert_eq!(format!("{members:?}"), "{58..64, 65..71, 300..301}");
    assert!(members.remove(300));
    assert_eq!(members, set(58..71).difference(&set(64..65)), "empty words make no difference");
}

#[test]
fn json_holds_runs_and_none_beyond_the_limit() {
    let read = serde_json::from_str::<IndexSet>;
    assert_eq!(serde_json::to_string(&set(3..200)).unwrap(), "[[3,200]]");
    assert_eq!(read("[[0,65536]]").unwrap().len(), IndexSet::LIMIT);
    assert!(read("[[0,65537]]").is_err());
    assert!(read("[[4000000000,5]]").unwrap().is_empty());
}
