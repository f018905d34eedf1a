//! Rotation frequencies and their scaling for long contexts. `libm` gives the same bits on every CPU.

use crate::error::require;
use crate::properties::Properties;
use crate::{ModelError, Result, RopeConfig, RopeLayout};
use std::f64::consts::TAU;

/// Returns the rotation of `rotary_size` elements and a factor for the attention scale.
pub fn compute_rope(
    properties: &Properties,
    layout: RopeLayout,
    default_base: f64,
    rotary_size: usize,
    divisors: Option<&[f32]>,
) -> Result<(RopeConfig, f64)> {
    // A text has the same position on the axes of the first three sections. llama.cpp does not rotate a fourth.
    let sections: Vec<i64> = properties.get_optional("rope.dimension_sections")?.unwrap_or_default();
    if sections.iter().skip(3).any(|&pair_count| pair_count != 0) {
        return Err(ModelError::refuse_feature("hyperparameter", format!("rope.dimension_sections = {sections:?}")));
    }
    let base = properties.get_factor("rope.freq_base")?.unwrap_or(default_base);
    let mut frequencies: Vec<f64> =
        (0..rotary_size / 2).map(|pair| libm::pow(base, -2.0 * pair as f64 / rotary_size as f64)).collect();
    if let Some(divisors) = divisors {
        require!(
            divisors.len() == frequencies.len(),
            "rope_freqs.weight has {} elements; expected {}",
            divisors.len(),
            frequencies.len()
        );
        frequencies.iter_mut().zip(divisors).for_each(|(frequency, &divisor)| *frequency /= f64::from(divisor));
    }
    let factor =
        properties.get_factor("rope.scaling.factor")?.or(properties.get_factor("rope.scale_linear")?).unwrap_or(1.0);
    let interpolate = |frequency: &mut f64, share: f64| *frequency *= 1.0 - share + share / factor;
    let (mut magnitude, mut attention_factor) = (1.0, 1.0);
    match properties.get_optional::<String>("rope.scaling.type")?.as_deref().unwrap_or("linear") {
        "none" => {}
        "linear" => frequencies.iter_mut().for_each(|frequency| interpolate(frequency, 1.0)),
        // GGUF files store this scaling as `divisors`; safetensors configurations give its parameters.
        "llama3" => {
            let original_context = properties.get_size("rope.scaling.original_context_length")? as f64;
            let low: f64 = properties.get_required("rope.scaling.low_frequency_factor")?;
            let high: f64 = properties.get_required("rope.scaling.high_frequency_factor")?;
            for frequency in &mut frequencies {
                let rotation_count = original_context * *frequency / TAU;
                interpolate(frequency, ((high - rotation_count) / (high - low)).clamp(0.0, 1.0));
            }
        }
        "yarn" => {
            let original_context = properties.get_optional("rope.scaling.original_context_length")?;
            let original_context = original_context.unwrap_or(properties.get_size("context_length")?) as f64;
            // The pair that completes the given number of rotations within the original context.
            let find_pair = |key, default_rotation_count| -> Result<f64> {
                let rotation_count = properties.get_factor(key)?.unwrap_or(default_rotation_count);
                Ok(rotary_size as f64 * libm::log(original_context / (rotation_count * TAU)) / (2.0 * libm::log(base)))
            };
            let first = find_pair("rope.scaling.yarn_beta_fast", 32.0)?.max(0.0);
            let last = find_pair("rope.scaling.yarn_beta_slow", 1.0)?.min(rotary_size as f64 - 1.0);
            let is_truncated = properties.get_optional("rope.scaling.yarn_truncate")?.unwrap_or(true);
            let (first, last) = if is_truncated { (first.floor(), last.ceil()) } else { (first, last) };
            for (pair, frequency) in frequencies.iter_mut().enumerate() {
                interpolate(frequency, ((pair as f64 - first) / (last - first).max(0.001)).clamp(0.0, 1.0));
            }
            let compute_gain = |multiplier| compute_yarn_gain(factor, multiplier);
            match properties.get_factor("rope.scaling.yarn_log_multiplier")? {
                // DeepSeek applies the gain to the whole query and key, not only to their rotated parts.
                Some(multiplier) => attention_factor = compute_gain(multiplier) * compute_gain(multiplier),
                None => magnitude = compute_gain(0.1),
            }
            // Only safetensors configurations give this.
            magnitude = properties.get_factor("rope.scaling.yarn_magnitude")?.unwrap_or(magnitude);
        }
        other => return Err(ModelError::refuse_feature("RoPE scaling", other)),
    }
    magnitude *= properties.get_factor("rope.scaling.attn_factor")?.unwrap_or(1.0);
    let frequencies: Vec<f32> = frequencies.into_iter().map(|frequency| frequency as f32).collect();
    require!(
        frequencies.iter().all(|frequency| frequency.is_finite()),
        "RoPE frequencies for base {base} and factor {factor} are not finite"
    );
    Ok((RopeConfig { layout, frequencies, magnitude: magnitude as f32 }, attention_factor))
}

/// Compensates for the flatter softmax over a context that is `factor` times as long.
pub fn compute_yarn_gain(factor: f64, log_multiplier: f64) -> f64 {
    1.0 + log_multiplier * libm::log(factor.max(1.0))
}
