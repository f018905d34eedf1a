//! Raft voters and the plan lifecycle.
