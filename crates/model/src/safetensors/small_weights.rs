//! Finds the quantized matrices whose weights are too small for the F16 scales of Q8_0 and Q4_0.
//!
//! An unused expert can decay to such weights, which then have no effect. So a matrix of an expert counts only if another
//! matrix of that expert is large enough to compensate.

use super::encodings::read_scale_row;
use super::reader::{RawTensor, RawTensors};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

/// Each follows the stem of a matrix's name.
const SCALE_SUFFIXES: [&str; 3] = [".weight_scale_inv", ".weight_scale", ".scale"];
const MAX_FP8_CODE: f32 = 448.0;
const MAX_INT4_CODE: f32 = 8.0;
/// Bounds of the largest weight of a matrix. Below the first, rounding a scale costs more than rounding the codes.
const MIN_ORDINARY_FP8_WEIGHT: f32 = 2e-3;
const MIN_FP8_WEIGHT: f32 = 3e-6;
const MIN_INT4_WEIGHT: f32 = 3e-5;
const MIN_COMPENSATING_WEIGHT: f32 = 8.0;

/// The tensors of scales, by the stem of their matrix's name.
pub struct MatrixScales(Arc<BTreeMap<String, RawTensor>>);

impl MatrixScales {
    pub fn new(tensors: &RawTensors) -> Self {
        let entries = tensors.iter().filter_map(|(name, tensor)| {
            let stem = SCALE_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))?;
            (tensor.shape.len() == 2).then(|| (stem.to_owned(), tensor.clone()))
        });
        Self(Arc::new(entries.collect()))
    }

    pub fn select_matrix(&self, name: &str) -> Scales {
        Scales { all: self.0.clone(), stem: name.trim_end_matches(".weight").into(), small_weight: OnceLock::new() }
    }
}

/// Of one matrix.
pub struct Scales {
    all: Arc<BTreeMap<String, RawTensor>>,
    stem: String,
    /// The result of `find_small_weight`.
    small_weight: OnceLock<Option<f32>>,
}

impl Scales {
    /// `row` is any row of the scales. Fails if the weights are too small for any scale.
    pub fn has_small_fp8_weights(&self, row: &[f32]) -> io::Result<bool> {
        match self.find_small_weight(row, MAX_FP8_CODE, MIN_ORDINARY_FP8_WEIGHT)? {
            Some(weight) if weight < MIN_FP8_WEIGHT => Err(self.describe_refusal(weight, MIN_FP8_WEIGHT)),
            weight => Ok(weight.is_some()),
        }
    }

    /// `row` is any row of the scales.
    pub fn require_int4_precision(&self, row: &[f32]) -> io::Result<()> {
        let weight = self.find_small_weight(row, MAX_INT4_CODE, MIN_INT4_WEIGHT)?;
        weight.map_or(Ok(()), |weight| Err(self.describe_refusal(weight, MIN_INT4_WEIGHT)))
    }

    /// The largest possible weight, if it is below `min_weight` and has an effect. Usually `row` rules that out.
    fn find_small_weight(&self, row: &[f32], max_code: f32, min_weight: f32) -> io::Result<Option<f32>> {
        let Some(scales) = self.all.get(&self.stem).filter(|_| find_largest(row) * max_code < min_weight) else {
            return Ok(None);
        };
        if let Some(&weight) = self.small_weight.get() {
            return Ok(weight);
        }
        let weight = read_largest_scale(scales)? * max_code;
        let is_small = weight > 0.0 && weight < min_weight && self.has_effect(max_code)?;
        Ok(*self.small_weight.get_or_init(|| is_small.then_some(weight)))
    }

    fn has_effect(&self, max_code: f32) -> io::Result<bool> {
        let Some((expert, _)) = self.stem.rsplit_once('.').filter(|_| self.stem.contains(".experts.")) else {
            return Ok(true);
        };
        let siblings = self.all.range(format!("{expert}.")..format!("{expert}/"));
        let scales = siblings.map(|(_, scales)| read_largest_scale(scales)).collect::<io::Result<Vec<_>>>()?;
        Ok(find_largest(&scales) * max_code > MIN_COMPENSATING_WEIGHT)
    }

    fn describe_refusal(&self, weight: f32, min_weight: f32) -> io::Error {
        let message = format!(
            "the weights of {:?} are unsupported: the largest is {weight:e}; expected at least {min_weight:e}",
            self.stem
        );
        io::Error::new(io::ErrorKind::Unsupported, message)
    }
}

fn read_largest_scale(scales: &RawTensor) -> io::Result<f32> {
    (0..scales.shape[1]).try_fold(0.0, |largest, row| Ok(find_largest(&read_scale_row(scales, row)?).max(largest)))
}

fn find_largest(values: &[f32]) -> f32 {
    values.iter().fold(0.0, |largest, value| value.abs().max(largest))
}
