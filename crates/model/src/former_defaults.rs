//! Values that earlier releases assumed for omitted keys, and stored in the metadata shard.
//!
//! They are corrected when the shard is decoded, for clusters whose model file is gone. This is possible only where no
//! published model has the former value. `expert_groups` has the third such case.

use crate::architecture::select_latent_epsilon;
use crate::gguf::KIMI_K2_EXPERT_COUNT;
use crate::properties::Properties;
use crate::rope::compute_rope;
use crate::{ExpertGating, ModelHeader, RopeLayout};

pub fn has_former_defaults(header: &ModelHeader) -> bool {
    has_biased_softmax(header) || has_former_kimi_rotation(header)
}

pub fn correct_former_defaults(header: &mut ModelHeader) {
    if has_former_kimi_rotation(header) {
        header.config.rope.frequencies = compute_kimi_frequencies(1.0);
    }
    if has_biased_softmax(header) {
        header.config.experts.iter_mut().for_each(|experts| experts.gating = ExpertGating::Sigmoid);
    }
}

/// Returns whether the header has changed. No file can declare this value.
pub fn correct_latent_epsilon(header: &mut ModelHeader) -> bool {
    let config = &mut header.config;
    let epsilon = select_latent_epsilon(config.latent_attention.is_some(), config.norm_epsilon);
    std::mem::replace(&mut config.latent_norm_epsilon, epsilon) != epsilon
}

fn has_biased_softmax(header: &ModelHeader) -> bool {
    header.config.experts.as_ref().is_some_and(|experts| experts.gating == ExpertGating::Softmax)
        && header.shards.values().flatten().any(|tensor| tensor.name == "exp_probs_b.bias")
}

fn has_former_kimi_rotation(header: &ModelHeader) -> bool {
    header.config.experts.as_ref().is_some_and(|experts| experts.count == KIMI_K2_EXPERT_COUNT)
        && header.config.rope.frequencies == compute_kimi_frequencies(32.0)
}

/// With the other parameters of the first Kimi K2. Later ones have another factor, and may declare either `beta_fast`.
fn compute_kimi_frequencies(beta_fast: f64) -> Vec<f32> {
    let mut properties = Properties::default();
    properties.set_value("context_length", 131_072);
    properties.set_value("rope.scaling.type", "yarn".to_owned());
    properties.set_value("rope.scaling.factor", 32.0);
    properties.set_value("rope.scaling.original_context_length", 4096);
    properties.set_value("rope.scaling.yarn_beta_fast", beta_fast);
    let rope = compute_rope(&properties, RopeLayout::Interleaved, 50_000.0, 64, None);
    rope.expect("the parameters are valid").0.frequencies
}
