//! Comments that show whether a roster was cut short within an epoch.
//!
//! TOML has no end, so half a list of validators is a list too. Each epoch is therefore written with a comment
//! before its validators' keys, and another at its end. Other readers of TOML ignore them, the lines between them may
//! be edited, and an epoch that is written by hand needs none.

const TABLE: &str = "\n[[epoch]]\n";
const ENTRY: &str = "[[epoch.validators]]\n";
const OPENING: &str = "# This epoch is whole only if the line \"# end of epoch\" follows it.";
const CLOSING: &str = "# end of epoch";

/// Joins rosters of one epoch each into one that has the comments. An entry's text may look like a table, so only the first
/// line of each kind is taken for one.
pub fn join(rosters: &[String]) -> String {
    let mut joined = String::new();
    for (nth, roster) in rosters.iter().enumerate() {
        let (settings, epoch) = roster.split_once(TABLE).expect("it has an epoch");
        joined += &match nth {
            // The comment belongs to the list, so a script may keep what precedes that and write a list of its own.
            // A cut before the comment leaves no validator, and is refused for that.
            0 => format!(
                "{settings}{TABLE}{}",
                epoch.replacen(ENTRY, &format!("{ENTRY}{OPENING}\n"), 1)
            ),
            _ => format!("{TABLE}{OPENING}\n{epoch}"),
        };
        joined += CLOSING;
        joined += "\n";
    }
    joined
}

/// True if no validator follows the last closing comment, so that the last epoch is known to be whole.
pub fn is_closed(roster: &str) -> bool {
    let is_mark = |line: &&str| *line == CLOSING || line.starts_with("[[");
    roster.lines().map(str::trim).rfind(is_mark) == Some(CLOSING)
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
