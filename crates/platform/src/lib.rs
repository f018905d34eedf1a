//! Operating system calls, with one version for each of Linux, macOS and Windows.

mod huge_pages;
mod thread_priority;

pub use huge_pages::HugePageBuffer;
pub use thread_priority::lower_thread_priority;
