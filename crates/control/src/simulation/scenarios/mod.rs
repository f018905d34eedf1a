//! The tests that run on the simulator, by subject.

mod added_models;
mod change_faults;
mod churn;
mod commands;
mod concurrent_commands;
mod demand;
mod disk_budgets;
mod drafters;
mod forks;
mod golden_traces;
mod groups;
mod interrupted_changes;
mod lasting_faults;
mod leader_changes;
mod overlapping_repairs;
mod paging;
mod random_faults;
mod random_models;
mod removals;
mod running_streams;
mod single_faults;
mod slowdowns;
mod standbys;
mod workload_changes;
