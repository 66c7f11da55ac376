//! Declaring the values that were chosen by experiment.

use std::time::Duration;

/// The largest tuning value. As milliseconds it is 17 minutes, and far from overflowing a time.
pub(crate) const MAX_VALUE: f64 = 1e6;

/// One tuning value, borrowed so that it can be changed.
pub(crate) struct Value<'a> {
    pub value: &'a mut f64,
    /// Below this, the part that uses the value cannot work.
    pub least: f64,
}

/// Declares a part's `Tuning`: its values that were chosen by experiment, each with its default.
/// A value that must not be 0 also gives its minimum, as in `contacts = 2.0, at least 1.0;`.
macro_rules! tunable {
    ($($(#[$doc:meta])* $name:ident = $default:expr $(, at least $least:expr)?;)*) => {
        /// This part's values that were chosen by experiment.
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
            pub fn values(&mut self) -> Vec<(&'static str, $crate::tunable::Value<'_>)> {
                vec![$((
                    stringify!($name),
                    $crate::tunable::Value { value: &mut self.$name, least: 0.0 $(+ $least)? },
                ),)*]
            }
        }
    };
}
pub(crate) use tunable;

/// A tuning value in milliseconds, as a duration.
pub(crate) fn millis(value: f64) -> Duration {
    Duration::from_nanos((value * 1e6) as u64)
}
