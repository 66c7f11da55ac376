//! The predicates, gathered under the promises that the README makes.

use std::fmt::Write;

use super::{Status, Verdict, Verdicts};

/// Each promise, after the start of its predicates' names. The last has all that are left.
const PROMISES: [(&str, &str); 8] = [
    ("P1", "1. Never wrong"),
    ("P2", "2. On time, or missing"),
    ("P3", "3. One verdict"),
    ("P4", "4. A bounded proposer"),
    ("P5", "5. Custody"),
    ("Q", "What an answer means"),
    ("F", "Followers"),
    ("", "Other checks"),
];

pub(crate) struct Promise<'a> {
    pub name: &'static str,
    pub checks: Vec<&'a Verdict>,
}

impl Promise<'_> {
    fn count(&self, status: Status) -> usize {
        self.checks.iter().filter(|check| check.status() == status).count()
    }

    fn status(&self) -> Status {
        let worst = [Status::Broken, Status::Held].into_iter().find(|&s| self.count(s) > 0);
        worst.unwrap_or(Status::NotExercised)
    }

    /// How much of it was put to the test, since "held" does not say that all was.
    fn tally(&self) -> String {
        let (all, cases) = (self.checks.len(), self.checks.iter().map(|c| c.cases).sum::<u64>());
        let tested = all - self.count(Status::NotExercised);
        let plural = if cases == 1 { "" } else { "s" };
        let mut tally = format!("{tested} of {all} checks exercised, in {cases} case{plural}");
        match self.checks.iter().map(|check| check.unjudged).sum::<u64>() {
            0 => {}
            unjudged => tally += &format!("; {unjudged} not judged"),
        }
        tally
    }
}

impl Verdicts {
    pub(crate) fn promises(&self) -> impl Iterator<Item = Promise<'_>> {
        let mut left: Vec<_> = self.predicates.iter().collect();
        let take = move |(prefix, name)| {
            let checks = left.extract_if(.., |check| check.id.starts_with(prefix)).collect();
            Promise { name, checks }
        };
        PROMISES.into_iter().map(take).filter(|promise| !promise.checks.is_empty())
    }

    /// A line for each promise. Under it are its broken predicates, or with `detail` all of them.
    pub fn by_promise(&self, detail: bool) -> String {
        let mut text = String::new();
        for promise in self.promises() {
            _ = writeln!(text, "  {:<24}{:<15}{}", promise.name, promise.status(), promise.tally());
            for check in promise.checks.iter().filter(|c| detail || c.status() == Status::Broken) {
                let Verdict { id, claim, .. } = check;
                let line = format!("{id:<4} {:<14} {claim:<58} {}", check.status(), check.tally());
                _ = writeln!(text, "     {}", line.trim_end());
                check
                    .examples
                    .iter()
                    .for_each(|example| _ = writeln!(text, "          - {example}"));
            }
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use crate::check::check;
    use crate::check::tests::Script;

    #[test]
    fn each_promise_has_one_line_and_no_broken_predicate_is_hidden() {
        let calm = check(&Script::calm().history());
        assert_eq!(calm.by_promise(false).lines().count(), 6);
        assert_eq!(calm.by_promise(true).lines().count(), 6 + calm.predicates.len());
        for index in 0..calm.predicates.len() {
            let mut verdicts = calm.clone();
            verdicts.predicates[index].case(false, || "the example".into());
            let text = verdicts.by_promise(false);
            assert_eq!(text.matches("BROKEN").count(), 2, "{text}");
            assert!(text.contains(calm.predicates[index].claim) && text.contains("the example"));
        }
    }
}
