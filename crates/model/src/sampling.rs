//! The sampling settings that a model's publisher recommends.

use crate::properties::{Properties, Property};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::ops::RangeInclusive;

/// A field is `None` if the model's files omit it or give a value outside its range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SamplingDefaults {
    /// Zero selects the largest logit.
    pub temperature: Option<f32>,
    /// Zero disables the filter.
    pub top_k: Option<u32>,
    pub top_p: Option<f32>,
    pub min_p: Option<f32>,
    /// Divides the positive logits of tokens in the prompt or the output, and multiplies the negative ones.
    pub repetition_penalty: Option<f32>,
    /// How many of the last tokens `repetition_penalty` covers. `None` covers all.
    pub repetition_window: Option<u32>,
    pub presence_penalty: Option<f32>,
    pub frequency_penalty: Option<f32>,
}

impl SamplingDefaults {
    /// Reads the `general.sampling.*` keys.
    pub(crate) fn from_gguf(properties: &Properties) -> Self {
        Self::read_settings(|name| {
            let key = match name {
                "temperature" => "temp",
                "repetition_penalty" => "penalty_repeat",
                "repetition_window" => "penalty_last_n",
                _ => name,
            };
            match *properties.0.get(&format!("general.sampling.{key}"))? {
                Property::Float(value) => Some(value),
                Property::Integer(value) => Some(value as f64),
                _ => None,
            }
        })
    }

    /// Reads `generation_config.json`.
    pub(crate) fn from_generation_config(config: &Value) -> Self {
        let defaults = Self::read_settings(|name| config[name].as_f64());
        Self { temperature: if config["do_sample"] == false { Some(0.0) } else { defaults.temperature }, ..defaults }
    }

    fn read_settings(get_number: impl Fn(&str) -> Option<f64>) -> Self {
        let read_float = |name, range: RangeInclusive<f32>| {
            get_number(name).map(|value| value as f32).filter(|value| range.contains(value))
        };
        Self {
            temperature: read_float("temperature", 0.0..=f32::MAX),
            // The conversion maps -1, which also disables the filter, to zero.
            top_k: read_float("top_k", -1.0..=f32::MAX).map(|count| count as u32),
            top_p: read_float("top_p", f32::MIN_POSITIVE..=1.0),
            min_p: read_float("min_p", 0.0..=1.0),
            repetition_penalty: read_float("repetition_penalty", f32::MIN_POSITIVE..=f32::MAX),
            repetition_window: read_float("repetition_window", 0.0..=f32::MAX).map(|count| count as u32),
            presence_penalty: read_float("presence_penalty", -2.0..=2.0),
            frequency_penalty: read_float("frequency_penalty", -2.0..=2.0),
        }
    }
}
