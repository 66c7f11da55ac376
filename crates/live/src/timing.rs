//! The periods and deadlines that several parts go by.

use std::time::Duration;

/// The timers of moving blocks run this often, and only while there are any.
pub(crate) const TICK: Duration = Duration::from_millis(25);
/// Links, subscriptions and lookups are looked after this often: about once round the world.
pub(crate) const HOUSEKEEPING: Duration = Duration::from_millis(250);
/// A block is overdue when a client has waited this long for it, and it has been live for no less.
/// That is past its deadline under attack.
pub(crate) const OVERDUE: Duration = Duration::from_secs(3);
