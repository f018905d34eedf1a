//! Memory accounting, the cost model, placement search and the replan policy.
