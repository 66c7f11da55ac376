//! Chooses the kernel by the instructions that the processor has.

use super::kernel::{Kernel, portable};

/// The fastest kernel that this processor can run.
pub(super) fn fastest() -> Box<dyn Kernel> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = super::gfni::Gfni::detect() {
        return Box::new(kernel);
    }
    without_gfni()
}

/// The fastest of the others.
pub(super) fn without_gfni() -> Box<dyn Kernel> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = super::avx2::Avx2::detect() {
        return Box::new(kernel);
    }
    portable()
}
