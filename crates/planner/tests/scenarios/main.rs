//! The planner on fleet files and the profiles of the synthetic models.

mod advice;
mod drafters;
mod groups;
mod large_fleets;
mod paging;
mod placement;
mod prediction_layer;
mod predictions;
mod repair;
mod replans;
mod simulation;
mod standbys;
mod workload_changes;
