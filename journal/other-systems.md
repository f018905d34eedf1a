# macOS and Windows without such a machine

## Problem

The users' machines are Macs and Windows PCs, and only two crates were type-checked for them, because the build scripts of
`ring` and `blake3` compile C.

## Checking and linking

| Attempt | Result |
| --- | --- |
| **`cargo check` with `blake3/pure` and an override of `ring`'s build script** | Every crate and test, with no C compiler. This is in CI |
| Windows: `RUSTC_BOOTSTRAP=1 cargo build -Zbuild-std --target x86_64-pc-windows-gnu`, with Rust 1.94's sources and MinGW-w64 12 | `layerpool.exe` linked with no change of code, in 25 CPU minutes |
| That binary under Debian 12's Wine 8.0 | It does not load: `bcryptprimitives.dll` is missing. The mixed chain was therefore not run |
| macOS: `cargo zigbuild` with Zig 0.15.2 | Everything compiled. The link lacks the frameworks IOKit, CoreFoundation and Security |

A C cross-compiler had been assumed necessary for the check. A check links nothing, so the C code can be skipped.

## Available memory on macOS

`sysinfo` 0.38 computes it as active + inactive + free pages, so a Mac that was full of its owner's documents looked empty. It is
now RAM less `used_memory`. This comes from reading that source, and has not run.

## The service

| Option | Verdict |
| --- | --- |
| Each manager's own environment, log and restart settings | A scheduled task has neither an environment nor a log. A launchd definition is readable by all users, and would hold the hub token |
| **A supervisor, `layerpool service run`, which every manager starts** | One more small process. The same code runs on all systems, so the test on Linux covers it |
