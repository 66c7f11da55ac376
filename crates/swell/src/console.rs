//! Printing. The macros of the standard library abort the process if a pipe is closed or a disk is full.

/// Writes a line of the command's result to standard output, and gives an `io::Result`.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stdout(), $($words)*)
    }};
}

/// Writes a remark to standard error. If that fails, the command goes on and keeps its exit status.
macro_rules! note {
    ($($words:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stderr(), $($words)*).ok();
    }};
}
