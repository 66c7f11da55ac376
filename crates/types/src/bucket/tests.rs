use super::*;
use crate::fixture::*;

#[test]
fn a_full_bucket_gives_its_depth_at_once_and_then_its_rate() {
    let mut bucket = Bucket::new(100.0, ms(500));
    let mut take_all = |now| (0..1000).take_while(|_| bucket.try_spend(now, 1)).count();
    assert_eq!(take_all(START), 51, "its depth, and the one that puts it in debt");
    assert_eq!(take_all(START + ms(200)), 20);
    assert_eq!(take_all(START + ms(60_000)), 51, "it saves up no more than its depth");
}

#[test]
fn a_debt_is_paid_off_at_the_rate_at_which_it_was_made() {
    let mut bucket = Bucket::new(100.0, Duration::ZERO);
    bucket.spend(START, 50);
    bucket.set_rate(1000.0);
    bucket.spend(START, 50);
    assert_eq!(bucket.free_at(), START + ms(550));
    assert!(!bucket.try_spend(START + ms(549), 1));
    assert_eq!(bucket.free_at(), START + ms(550), "a refusal costs nothing");
}
