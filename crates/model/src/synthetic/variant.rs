//! A preset with changes, as the text after `synthetic:` names it.

use super::{Preset, SyntheticSpec};
use crate::error::invalid;
use crate::{ModelError, Result};
use layerpool_kernels::TensorType;
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_LAYER_COUNT: usize = 1000;
const MAX_EXPERT_COUNT: usize = 1024;

/// `PRESET[,layers=N][,experts=N][,quant=Q8_0|Q4_K_M]`. `Display` round-trips.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresetVariant {
    preset: Preset,
    layer_count: Option<usize>,
    expert_count: Option<usize>,
    is_q4_k_m: bool,
}

impl PresetVariant {
    /// `name` is `layers`, `experts` or `quant`.
    pub fn set_option(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, value) = (name.trim().to_lowercase(), value.trim().to_uppercase());
        let parse_count = |max_count: usize| {
            let count = value.parse().ok().filter(|count| (1..=max_count).contains(count));
            count.ok_or_else(|| invalid!("{name} is {value:?}, expected 1 to {max_count}"))
        };
        match (name.as_str(), value.as_str()) {
            ("layers", _) => self.layer_count = Some(parse_count(MAX_LAYER_COUNT)?),
            ("experts", _) if self.preset.get_spec().expert_count == 0 => {
                return Err(invalid!("the preset {} has no experts", self.preset.get_name()));
            }
            ("experts", _) => self.expert_count = Some(parse_count(MAX_EXPERT_COUNT)?),
            ("quant", _) if self.preset.get_spec().tensor_type == TensorType::MXFP4 => {
                return Err(invalid!("the preset {} has only MXFP4 experts", self.preset.get_name()));
            }
            ("quant", "Q8_0" | "Q4_K_M") => self.is_q4_k_m = value == "Q4_K_M",
            ("quant", _) => return Err(invalid!("quant is {value:?}, expected Q8_0 or Q4_K_M")),
            _ => return Err(invalid!("unknown option {name:?}; a synthetic model has layers, experts and quant")),
        }
        Ok(())
    }

    pub fn get_spec(&self) -> SyntheticSpec {
        let mut spec = self.preset.get_spec();
        let layer_count = self.layer_count.unwrap_or(spec.layer_count);
        if let Some(shape) = &mut spec.latent_shape {
            // Dense layers keep their share of the model, rounded to the nearest count.
            shape.dense_layer_count = (shape.dense_layer_count * layer_count + spec.layer_count / 2) / spec.layer_count;
        }
        let tensor_type = match spec.tensor_type {
            TensorType::MXFP4 => TensorType::MXFP4,
            _ if self.is_q4_k_m => TensorType::Q4_K,
            _ => TensorType::Q8_0,
        };
        SyntheticSpec { layer_count, expert_count: self.expert_count.unwrap_or(spec.expert_count), tensor_type, ..spec }
    }
}

impl From<Preset> for PresetVariant {
    fn from(preset: Preset) -> Self {
        Self {
            preset,
            layer_count: None,
            expert_count: None,
            is_q4_k_m: preset.get_spec().tensor_type == TensorType::Q4_K,
        }
    }
}

impl std::str::FromStr for PresetVariant {
    type Err = ModelError;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.split(',');
        let mut variant = Self::from(parts.next().unwrap_or_default().parse::<Preset>()?);
        for part in parts {
            let (name, value) = part.split_once('=').ok_or_else(|| invalid!("{part:?} is not NAME=VALUE"))?;
            variant.set_option(name, value)?;
        }
        Ok(variant)
    }
}

impl fmt::Display for PresetVariant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.preset.get_name())?;
        self.layer_count.iter().try_for_each(|count| write!(formatter, ",layers={count}"))?;
        self.expert_count.iter().try_for_each(|count| write!(formatter, ",experts={count}"))?;
        if self.is_q4_k_m != Self::from(self.preset).is_q4_k_m {
            formatter.write_str(if self.is_q4_k_m { ",quant=Q4_K_M" } else { ",quant=Q8_0" })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_ignore_case_order_and_whitespace() {
        let variant: PresetVariant = "DeepSeek, Quant = q4_k_m,experts=64, layers=12\r\n".parse().unwrap();
        assert_eq!(variant.to_string(), "deepseek,layers=12,experts=64,quant=Q4_K_M");
        let spec = variant.get_spec();
        assert_eq!((spec.layer_count, spec.expert_count, spec.tensor_type), (12, 64, TensorType::Q4_K));
        assert_eq!(spec.latent_shape.unwrap().dense_layer_count, 1);
    }

    #[test]
    fn invalid_option_is_named() {
        for (text, expected) in [
            ("studio,layers=0", "layers is \"0\", expected 1 to 1000"),
            ("studio,layers", "is not NAME=VALUE"),
            ("studio,heads=2", "unknown option \"heads\""),
            ("studio,quant=Q2_K", "expected Q8_0 or Q4_K_M"),
            ("dense,experts=4", "has no experts"),
        ] {
            let error = text.parse::<PresetVariant>().unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
