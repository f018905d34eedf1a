//! Operating system calls, with one version for each of Linux, macOS and Windows.
