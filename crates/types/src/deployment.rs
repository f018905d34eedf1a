//! Deployments: the names under which a cluster serves models.

use crate::ModelNameHash;
use serde::{Deserialize, Serialize};

/// Every chain belongs to one deployment, and a stream moves only among the chains of its own. Two deployments may have
/// the same model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeploymentId {
    /// The model of `layerpool model set`.
    #[default]
    Default,
    /// The model that `layerpool model add` has given this name.
    Added(ModelNameHash),
}
