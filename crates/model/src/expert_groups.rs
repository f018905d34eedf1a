//! The expert groups of DeepSeek's models, which GGUF files from before October 2025 omit.

use crate::{ExpertGating, ModelConfig};
use layerpool_tokenizer::DEEPSEEK_V3_PATTERNS;
use layerpool_tokenizer::Vocabulary;

const GROUP_COUNT: usize = 8;
const V2_EXPERT_COUNT: usize = 160;
const V3_EXPERT_COUNT: usize = 256;

/// `group_count` and `active_group_count`, if `config` has a single group and describes a model that has more.
///
/// Kimi K2 (384 experts) and Moonlight (64) share the architecture and have no groups. A DeepSeek V3 whose experts
/// were pruned keeps its groups, and is recognized by its tokenizer.
pub fn infer_expert_groups(config: &ModelConfig, vocabulary: &Vocabulary) -> Option<(usize, usize)> {
    let experts = config.experts.as_ref().filter(|experts| experts.group_count == 1)?;
    let has_v3_tokenizer = vocabulary.get_split_patterns() == DEEPSEEK_V3_PATTERNS;
    let active_group_count = match experts.gating {
        _ if config.architecture != "deepseek2" => return None,
        ExpertGating::Sigmoid if experts.count == V3_EXPERT_COUNT || has_v3_tokenizer => 4,
        ExpertGating::Softmax if experts.count == V2_EXPERT_COUNT => 3,
        _ => return None,
    };
    let group_size = experts.count / GROUP_COUNT;
    let is_divisible = experts.count.is_multiple_of(GROUP_COUNT) && group_size > 1;
    (is_divisible && experts.active_count <= group_size * active_group_count)
        .then_some((GROUP_COUNT, active_group_count))
}

pub fn restore_expert_groups(config: &mut ModelConfig, vocabulary: &Vocabulary) {
    if let (Some(groups), Some(experts)) = (infer_expert_groups(config, vocabulary), &mut config.experts) {
        (experts.group_count, experts.active_group_count) = groups;
    }
}
