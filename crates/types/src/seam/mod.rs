//! The values that the live path exchanges with custody and signing. None is sent once per packet.

mod command;
mod report;

pub use command::{Command, Fetch, Goal, Priority, Standing};
pub use report::{Link, Links, Progress, Report, SearchBudget};
