//! Declaring the values that were chosen by experiment.

use std::time::Duration;

/// Declares a part's `Tuning`: its values that were chosen by experiment, each with its default.
macro_rules! tunable {
    ($($(#[$doc:meta])* $name:ident = $default:expr;)*) => {
        /// This part's values that were chosen by experiment. `journal/ablations.md` has the runs.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub(crate) struct Tuning {
            $($(#[$doc])* pub $name: f64,)*
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Tuning {
            /// Every value, with its name.
            pub fn values(&mut self) -> Vec<(&'static str, &mut f64)> {
                vec![$((stringify!($name), &mut self.$name),)*]
            }
        }
    };
}
pub(crate) use tunable;

/// A tuning value in milliseconds, as a duration.
pub(crate) fn millis(value: f64) -> Duration {
    Duration::from_nanos((value * 1e6) as u64)
}
