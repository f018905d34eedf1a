//! Fleet files: machines, budgets and links described in TOML.
