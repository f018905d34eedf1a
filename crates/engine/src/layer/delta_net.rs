//! A recurrent layer: projections, a short convolution, the gated delta rule and a gated norm.

mod recurrence;
mod state;

pub(crate) use state::measure_state;

use super::{LayerContext, LocateNext};
use crate::EngineError;
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::pool::Share;
use crate::product::{InputRows, locate_share, multiply_matrices, multiply_side_by_side};
use crate::rows::Rows;
use arrayvec::ArrayVec;
use layerpool_model::DeltaNetConfig;
use recurrence::HeadTask;
use state::SequenceState;
use std::ops::Range;

/// The sequences whose heads share one phase.
const PHASE_SEQUENCES: usize = 16;

pub(super) struct DeltaNet {
    columns: Columns,
    /// In the order of `columns`.
    projections: [Matrix; 4],
    /// The first factors of the decays and the gates, and then their second ones, if `projections` omits those.
    low_rank_factors: Option<[Matrix; 4]>,
    log_decay_bound: Option<f32>,
    /// For equal parts of the convolved columns.
    convolutions: Vec<Vector>,
    decay_bias: Vector,
    decay_scale: Vector,
    output_norm: Vector,
}

/// The parts of a projected row: queries, keys, values, update rates, decays and output gates, each for all heads.
#[derive(Clone, Copy)]
struct Columns {
    key_head_count: usize,
    value_head_count: usize,
    key_size: usize,
    value_size: usize,
    decay_size: usize,
    has_tiled_heads: bool,
}

/// Each part starts where a further head of the previous part would.
impl Columns {
    fn new(config: &DeltaNetConfig) -> Self {
        let &DeltaNetConfig { key_head_count, value_head_count, key_size, value_size, has_tiled_heads, .. } = config;
        let decay_size = if config.log_decay_bound.is_some() { key_size } else { 1 };
        Self { key_head_count, value_head_count, key_size, value_size, decay_size, has_tiled_heads }
    }

    fn locate_query(&self, key_head: usize) -> Range<usize> {
        locate_head(0, self.key_size, key_head)
    }

    fn locate_key(&self, key_head: usize) -> Range<usize> {
        locate_head(self.locate_query(self.key_head_count).start, self.key_size, key_head)
    }

    fn locate_values(&self, head: usize) -> Range<usize> {
        locate_head(self.locate_key(self.key_head_count).start, self.value_size, head)
    }

    fn locate_update_rate(&self, head: usize) -> Range<usize> {
        locate_head(self.locate_values(self.value_head_count).start, 1, head)
    }

    fn locate_decays(&self, head: usize) -> Range<usize> {
        locate_head(self.locate_update_rate(self.value_head_count).start, self.decay_size, head)
    }

    fn locate_gates(&self, head: usize) -> Range<usize> {
        locate_head(self.locate_decays(self.value_head_count).start, self.value_size, head)
    }

    fn list_value_heads(&self, key_head: usize) -> impl Iterator<Item = usize> + use<> {
        let group_size = self.value_head_count / self.key_head_count;
        let (first, step) =
            if self.has_tiled_heads { (key_head, self.key_head_count) } else { (key_head * group_size, 1) };
        (first..).step_by(step).take(group_size)
    }

    /// The columns from which the state of `key_head` and its value heads follows.
    fn list_state_inputs(&self, key_head: usize) -> impl Iterator<Item = Range<usize>> {
        let locate_inputs = |head| [self.locate_values(head), self.locate_update_rate(head), self.locate_decays(head)];
        let value_inputs = self.list_value_heads(key_head).flat_map(locate_inputs);
        [self.locate_query(key_head), self.locate_key(key_head)].into_iter().chain(value_inputs)
    }
}

fn locate_head(first_column: usize, head_size: usize, head: usize) -> Range<usize> {
    first_column + head * head_size..first_column + (head + 1) * head_size
}

impl DeltaNet {
    pub fn new(config: &DeltaNetConfig, layout: &ShardLayout) -> Result<Self, EngineError> {
        let require_matrices = |stems: [&str; 4]| {
            let [first, second, third, fourth] = stems.map(|stem| layout.require_matrix(&format!("{stem}.weight")));
            Ok::<_, EngineError>([first?, second?, third?, fourth?])
        };
        let (projections, convolutions) = match config.log_decay_bound {
            Some(_) => (["attn_q", "attn_k", "attn_v", "ssm_beta"], &["_q", "_k", "_v"][..]),
            None => (["attn_qkv", "ssm_beta", "ssm_alpha", "attn_gate"], &[""][..]),
        };
        let convolutions = convolutions.iter().map(|role| layout.require_vector(&format!("ssm_conv1d{role}.weight")));
        let factors = config.log_decay_bound.map(|_| require_matrices(["ssm_f_a", "ssm_g_a", "ssm_f_b", "ssm_g_b"]));
        Ok(Self {
            columns: Columns::new(config),
            projections: require_matrices(projections)?,
            low_rank_factors: factors.transpose()?,
            log_decay_bound: config.log_decay_bound,
            convolutions: convolutions.collect::<Result<_, _>>()?,
            decay_bias: layout.require_vector("ssm_dt.bias")?,
            decay_scale: layout.require_vector("ssm_a")?,
            output_norm: layout.require_vector("ssm_norm.weight")?,
        })
    }

    /// The projected rows, and the inputs of the second low-rank factors.
    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> (Rows<'a, f32>, [InputRows<'a>; 2]) {
        let rank = self.low_rank_factors.map_or(0, |factors| factors[0].shape.get_row_count());
        (
            arena.take_rows(row_count, self.columns.locate_gates(self.columns.value_head_count).start),
            [(); 2].map(|()| InputRows::take_from_arena(arena, row_count, rank)),
        )
    }

    pub fn locate_start<'a>(&self, weights: &'a [u8], share: Share) -> &'a [u8] {
        locate_share(weights, self.projections.each_ref(), share)
    }

    pub fn run_rows(
        &self,
        context: &mut LayerContext,
        mut arena: Arena,
        input: &InputRows,
        output: &mut Rows<f32>,
        locate_next: LocateNext,
    ) {
        let (isa, weights, epsilon) = (context.pool.get_isa(), context.weights, context.config.norm_epsilon);
        let (mut projected, [mut decays, mut gates]) = self.take_buffers(&mut arena, output.get_row_count());
        context.pool.set_lookahead(locate_next);
        multiply_side_by_side(context.pool, weights, input, self.projections.each_ref(), &mut projected, 0);
        if let Some([decay_reduction, gate_reduction, decay_expansion, gate_expansion]) = &self.low_rank_factors {
            let products = [(decay_reduction, &mut decays.values), (gate_reduction, &mut gates.values)];
            multiply_matrices(context.pool, weights, input, products);
            for (mut input, expansion, columns) in [
                (decays, decay_expansion, self.columns.locate_decays(0)),
                (gates, gate_expansion, self.columns.locate_gates(0)),
            ] {
                input.quantize_rows(context.pool);
                multiply_side_by_side(context.pool, weights, &input, [expansion], &mut projected, columns.start);
            }
        }
        let (projected, output, head_count) = (&projected, &*output, self.columns.key_head_count);
        let mut span_states = context.cache.states.list_span_states(context.batch).peekable();
        while span_states.peek().is_some() {
            let states =
                span_states.by_ref().take(PHASE_SEQUENCES).map(|state| SequenceState::new(&self.columns, state));
            let states: &ArrayVec<_, PHASE_SEQUENCES> = &states.collect();
            context.pool.run_tasks(states.len() * head_count, &move |task_index| {
                let (state, key_head) = (&states[task_index / head_count], task_index % head_count);
                let task = HeadTask { isa, layer: self, weights, epsilon, projected, output, state, key_head };
                // SAFETY: each pair of a sequence and a key head has one task, and `output` is borrowed exclusively.
                unsafe { task.run_rows() };
            });
        }
    }
}
