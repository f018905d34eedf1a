//! Seeded weights that behave like a stable network.
//!
//! - The embedding has unit variance, and all layers together add about twice that, whatever their number.
//!   The current token therefore stays prominent in every router's input, which keeps expert routing near uniform.
//! - Attention is sharp, so its output does not average out in a long context.
//! - Residual channel 0 is constant: no layer writes it, and the layers' norms hide it. The output head uses it to
//!   suppress every token that is not printable ASCII. Zero rows and F32 norms survive requantization exactly.
//!
//! Only integer arithmetic and correctly rounded operations are used, so every CPU generates the same bytes.

use super::{SyntheticSpec, k_quants};
use crate::assembly::{StoredTensor, count_tensor_bytes};
use crate::bytes::Extent;
use crate::expert_table::is_expert_table;
use crate::safetensors::encodings::quantize_block;
use crate::tensor_list::ExpectedTensor;
use crate::{ModelConfig, ModelError, Result};
use half::{bf16, f16};
use layerpool_kernels::TensorType;
use layerpool_types::{ContentHash, ShardKey};

const BLOCK_COLUMNS: usize = 32;
/// The standard deviation of a uniform integer from -127 to 127.
const QUANT_DEVIATION: f32 = 73.5;
const CONSTANT_CHANNEL_VALUE: f32 = 4.0;
const SUPPRESSION_WEIGHT: f32 = -32.0;
const ATTENTION_SCORE_DEVIATION: f32 = 2.5;
const LOGIT_DEVIATION: f32 = 1.5;
const NORM_DEVIATION: f32 = 0.1;
const PRINTABLE_TOKENS: std::ops::RangeInclusive<usize> = 0x20..=0x7e;

#[derive(Clone, Copy)]
enum Structure {
    Random,
    /// Column 0 has this value.
    FixedFirstColumn(f32),
    /// Row 0 of each matrix, which has this many rows, is zero.
    ZeroFirstRow(usize),
    OutputHead,
    /// Adds the identity to `ZeroFirstRow`. A prediction layer then starts from the embedding, as the model does.
    Diagonal,
}

#[derive(Clone, Copy)]
struct Distribution {
    key: u64,
    mean: f32,
    deviation: f32,
    structure: Structure,
    /// The scales that a block draws from. They differ, so that a kernel that applies the wrong block's scale gives a
    /// wrong result.
    block_scales: [f16; 256],
}

pub fn generate_tensor(
    spec: &SyntheticSpec,
    config: &ModelConfig,
    key: ShardKey,
    full_name: &str,
    tensor: ExpectedTensor,
) -> Result<StoredTensor> {
    let tensor_type = match spec.tensor_type {
        _ if tensor.shape.len() == 1 || tensor.name.ends_with(".bias") || tensor.name == "ffn_gate_inp.weight" => {
            TensorType::F32
        }
        _ if tensor.name.starts_with("ssm_conv1d") || tensor.name == "ffn_gate_inp_shexp.weight" => TensorType::F32,
        _ if ["_fn.weight", "_ape.weight"].iter().any(|suffix| tensor.name.ends_with(suffix)) => TensorType::F32,
        _ if is_expert_table(&tensor.name) => TensorType::F32,
        TensorType::MXFP4 if tensor.name.ends_with("_exps.weight") => TensorType::MXFP4,
        TensorType::MXFP4 if tensor.name.contains("_compressor_") => TensorType::BF16,
        TensorType::MXFP4 => TensorType::Q8_0,
        TensorType::Q4_K if ["nextn.eh_proj.weight", "nextn.e_proj.weight"].contains(&tensor.name.as_str()) => {
            TensorType::Q8_0
        }
        TensorType::Q4_K => k_quants::choose_mixed_type(key, &tensor.name, tensor.shape[0], config.layer_count),
        TensorType::Q8_0 | TensorType::F16 | TensorType::BF16 | TensorType::F32 => spec.tensor_type,
        other => return Err(ModelError::refuse_feature("synthetic tensor type", other.to_string())),
    };
    let byte_count = count_tensor_bytes(full_name, tensor_type, &tensor.shape)?;
    let row_count: usize = tensor.shape[1..].iter().product();
    let hash = ContentHash::hash_value(&(spec.seed, full_name)).0;
    let distribution =
        choose_distribution(config, &tensor, u64::from_le_bytes(std::array::from_fn(|index| hash[index])));
    let table_experts = config.experts.as_ref().filter(|_| is_expert_table(&tensor.name)).map(|experts| experts.count);
    let data = Extent::from_records(byte_count as usize / row_count, row_count, move |row, output| {
        match table_experts {
            Some(expert_count) => distribution.generate_experts(expert_count, row, output.as_chunks_mut().0),
            None => distribution.generate_row(tensor_type, row, output),
        }
        Ok(())
    });
    Ok(StoredTensor { tensor_type, shape: tensor.shape, data })
}

/// Like Llama 3's: the fast pairs keep their frequency, and the slow ones are divided by eight.
pub fn generate_rope_divisors(pair_count: usize) -> StoredTensor {
    let divisors = (0..pair_count).map(|pair| (pair as f32 - (pair_count / 4) as f32).clamp(1.0, 8.0));
    let data = Extent::from_bytes(divisors.flat_map(f32::to_le_bytes).collect());
    StoredTensor { tensor_type: TensorType::F32, shape: vec![pair_count], data }
}

fn choose_distribution(config: &ModelConfig, tensor: &ExpectedTensor, key: u64) -> Distribution {
    // A matrix with this deviation keeps the variance of its input.
    let unit_deviation = 1.0 / (tensor.shape[0] as f32).sqrt();
    let query_gain = ATTENTION_SCORE_DEVIATION / (config.attention_scale * (config.key_size as f32).sqrt());
    let update_deviation = unit_deviation / (config.layer_count as f32).sqrt() / config.residual_scale;
    // The gains compensate for the averaging in attention and over experts, and for the gating.
    let write_update = |gain: f32| (0.0, gain * update_deviation, Structure::ZeroFirstRow(config.hidden_size));
    let (mean, deviation, structure) = match tensor.name.trim_end_matches(".weight") {
        "token_embd" => (
            0.0,
            1.0 / config.embedding_scale,
            Structure::FixedFirstColumn(CONSTANT_CHANNEL_VALUE / config.embedding_scale),
        ),
        "output" => (0.0, LOGIT_DEVIATION * unit_deviation / config.logit_scale, Structure::OutputHead),
        "nextn.h_proj" => (0.0, 0.5 * unit_deviation, Structure::ZeroFirstRow(config.hidden_size)),
        "nextn.eh_proj" | "nextn.e_proj" => (0.0, 0.5 * unit_deviation, Structure::Diagonal),
        "output_norm" | "nextn.shared_head_norm" => {
            (1.0, NORM_DEVIATION, Structure::FixedFirstColumn(1.0 / config.logit_scale))
        }
        "attn_norm" | "ffn_norm" => (1.0, NORM_DEVIATION, Structure::FixedFirstColumn(0.0)),
        "attn_q_norm" => (query_gain, query_gain * NORM_DEVIATION, Structure::Random),
        "attn_q" | "attn_q_b" => (0.0, query_gain * unit_deviation, Structure::Random),
        // Stored transposed: its input is the latent vector.
        "attn_k_b" => (0.0, 1.0 / (tensor.shape[1] as f32).sqrt(), Structure::Random),
        // Comparable to the largest scores.
        "attn_sinks" => (2.0 * ATTENTION_SCORE_DEVIATION, 1.0, Structure::Random),
        name if name.contains("hc_") && name.ends_with("_scale") => (1.0, NORM_DEVIATION, Structure::Random),
        "attn_output" | "attn_output_b" => write_update(2.0),
        "ssm_out" => write_update(1.6),
        // A head forgets within tens to thousands of positions.
        "ssm_a" => (-1.0, 0.3, Structure::Random),
        "ssm_dt.bias" => (-5.0, 1.5, Structure::Random),
        "ffn_down" | "ffn_down_shexp" => write_update(1.6),
        "ffn_down_exps" => write_update(
            config
                .experts
                .as_ref()
                .map_or(1.0, |experts| 1.6 * (experts.active_count as f32).sqrt() / experts.weight_scale),
        ),
        name if name.ends_with("norm") => (1.0, NORM_DEVIATION, Structure::Random),
        name if name.ends_with(".bias") => (0.0, 0.1, Structure::Random),
        _ => (0.0, unit_deviation, Structure::Random),
    };
    let block_scales =
        std::array::from_fn(|index| f16::from_f32(deviation / QUANT_DEVIATION * (0.75 + index as f32 / 510.0)));
    Distribution { key, mean, deviation, structure, block_scales }
}

/// The output of the SplitMix64 generator `key` at position `index`.
pub fn draw_word(key: u64, index: u64) -> u64 {
    let word = key.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

impl Distribution {
    /// Gives `token` distinct experts.
    fn generate_experts(&self, expert_count: usize, token: usize, experts: &mut [[u8; 4]]) {
        let (first, stride) = (draw_word(self.key, token as u64) as u32 as usize, expert_count / experts.len());
        for (index, expert) in experts.iter_mut().enumerate() {
            *expert = (((first + index * stride) % expert_count) as u32).to_le_bytes();
        }
    }

    fn generate_row(&self, tensor_type: TensorType, row: usize, output: &mut [u8]) {
        let row_key = draw_word(self.key, row as u64);
        let (deviation, first_column) = match self.structure {
            Structure::FixedFirstColumn(value) => (self.deviation, Some(value)),
            Structure::ZeroFirstRow(row_count) if row.is_multiple_of(row_count) => (0.0, None),
            Structure::OutputHead if PRINTABLE_TOKENS.contains(&row) => (self.deviation, Some(0.0)),
            Structure::OutputHead => (0.0, Some(SUPPRESSION_WEIGHT)),
            Structure::Diagonal if row == 0 => (0.0, None),
            Structure::Random | Structure::ZeroFirstRow(_) | Structure::Diagonal => (self.deviation, None),
        };
        match tensor_type {
            TensorType::MXFP4 => return generate_mxfp4_row(row_key, deviation, output),
            TensorType::Q4_K => return k_quants::generate_q4_row(row_key, deviation, first_column, output),
            TensorType::Q6_K => return k_quants::generate_q6_row(row_key, deviation, first_column, output),
            _ => {}
        }
        let scales = if deviation == 0.0 { &[f16::ZERO; 256] } else { &self.block_scales };
        if tensor_type == TensorType::Q8_0 {
            for (output, block) in output.as_chunks_mut().0.iter_mut().zip(0..) {
                draw_block(row_key, block, scales, output);
            }
        }
        let diagonal = matches!(self.structure, Structure::Diagonal).then_some((row, 1.0));
        let fixed_entry = diagonal.or(first_column.map(|value| (0, value)));
        let (first_block, converted_count) = match tensor_type {
            TensorType::Q8_0 => fixed_entry.map_or((0, 0), |(column, _)| (column / BLOCK_COLUMNS, 1)),
            _ => (0, usize::MAX),
        };
        let block_bytes = tensor_type.get_row_bytes(BLOCK_COLUMNS).expect("these types have blocks of 1 or 32");
        for (block, output) in output.chunks_mut(block_bytes).enumerate().skip(first_block).take(converted_count) {
            let mut bytes = [0; 2 + BLOCK_COLUMNS];
            draw_block(row_key, block as u64, scales, &mut bytes);
            let [scale_low, scale_high, quants @ ..] = bytes;
            let scale = f16::from_le_bytes([scale_low, scale_high]).to_f32();
            let mut values = quants.map(|quant| self.mean + scale * f32::from(quant as i8));
            if let Some((column, value)) = fixed_entry.filter(|(column, _)| column / BLOCK_COLUMNS == block) {
                values[column % BLOCK_COLUMNS] = value;
            }
            write_values(tensor_type, values, output);
        }
    }
}

fn generate_mxfp4_row(row_key: u64, deviation: f32, output: &mut [u8]) {
    // Of uniform codes, with either of two consecutive exponents.
    const CODE_DEVIATION: f32 = 4.6;
    let exponent = ((deviation / CODE_DEVIATION * std::f32::consts::SQRT_2).to_bits() >> 23) as u8;
    output.fill(0);
    for (block, index) in output.as_chunks_mut::<17>().0.iter_mut().zip((0..).step_by(3)).filter(|_| deviation > 0.0) {
        block[0] = exponent + (draw_word(row_key, index) & 1) as u8;
        block[1..].copy_from_slice([1, 2].map(|word| draw_word(row_key, index + word).to_le_bytes()).as_flattened());
    }
}

/// Writes a Q8_0 block.
#[inline(always)]
fn draw_block(row_key: u64, block: u64, scales: &[f16; 256], output: &mut [u8; 2 + BLOCK_COLUMNS]) {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7f; 8]);
    output[..2].copy_from_slice(&scales[usize::from(draw_word(row_key, 5 * block + 4) as u8)].to_le_bytes());
    for (bytes, index) in output[2..].as_chunks_mut().0.iter_mut().zip(5 * block..) {
        let word = draw_word(row_key, index);
        // Replacing each byte of -128 with 0 makes the mean zero. A common bias would grow with every layer.
        *bytes = (word & (((word & LOW_BITS) + LOW_BITS) | LOW_BITS)).to_le_bytes();
    }
}

/// For float types, `output` may be shorter than a block.
fn write_values(tensor_type: TensorType, values: [f32; BLOCK_COLUMNS], output: &mut [u8]) {
    if tensor_type == TensorType::Q8_0 {
        return output.copy_from_slice(&quantize_block(values));
    }
    for (bytes, value) in output.chunks_exact_mut(tensor_type.get_block_bytes()).zip(values) {
        match tensor_type {
            TensorType::F16 => bytes.copy_from_slice(&f16::from_f32(value).to_le_bytes()),
            TensorType::BF16 => bytes.copy_from_slice(&bf16::from_f32(value).to_le_bytes()),
            _ => bytes.copy_from_slice(&value.to_le_bytes()),
        }
    }
}
