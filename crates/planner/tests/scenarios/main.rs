//! The planner on fleet files and the profiles of the synthetic models.

mod placement;
mod predictions;
mod repair;
mod replans;
mod simulation;
mod standbys;
