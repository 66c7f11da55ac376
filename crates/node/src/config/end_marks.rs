//! Comments that show whether a roster was cut short within an epoch.
//!
//! TOML has no end, so half a list of validators is a list too. Each epoch that takes over from another is
//! therefore written between two comments. Other readers of TOML ignore them, the lines between them may be
//! edited, and an epoch that is written by hand needs none.

const TABLE: &str = "\n[[epoch]]\n";
const OPENING: &str = "# This epoch is whole only if the line \"# end of epoch\" follows it.";
const CLOSING: &str = "# end of epoch";

/// Puts the comments around every epoch but the first.
pub fn add(roster: &str) -> String {
    let mark = |(at, part): (usize, &str)| match at {
        // The settings, and the first epoch.
        0 | 1 => part.to_owned(),
        _ => format!("{OPENING}\n{part}{CLOSING}\n"),
    };
    Vec::from_iter(roster.split(TABLE).enumerate().map(mark)).join(TABLE)
}

/// Refuses a roster that ends between the two comments.
pub fn check(roster: &str) -> Result<(), String> {
    match roster.lines().map(str::trim).rfind(|line| [OPENING, CLOSING].contains(line)) {
        Some(OPENING) => Err(format!(
            "it is cut short within an epoch; copy it again, or if it is whole, end it with the \
             line {CLOSING:?}"
        )),
        _ => Ok(()),
    }
}
