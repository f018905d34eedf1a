//! A mixture of experts. Rows are grouped by expert, so that a batch reads each selected expert once.

use super::feed_forward::{Assignments, ExpertRun, FeedForward, HiddenRows};
use super::routing::{ExpertChoice, Selection, count_temporary_values, select_experts};
use super::sums::BlockSums;
use super::{LayerContext, LocateNext};
use crate::arena::Arena;
use crate::layout::{Matrix, ShardLayout, Vector};
use crate::product::{InputRows, multiply_matrices};
use crate::rows::Rows;
use crate::{ComputePool, EngineError};
use layerpool_kernels::{TermTarget, add_scaled};
use layerpool_model::{ExpertConfig, ModelConfig};

pub(super) struct RoutedExperts {
    config: ExpertConfig,
    pub router: Matrix,
    router_bias: Option<Vector>,
    selection_bias: Option<Vector>,
    token_experts: Option<Vector>,
    /// Of all experts. Only a group's first member has them here.
    output_biases: Option<Vector>,
    /// `None` if the share has no term of any expert.
    networks: Option<FeedForward>,
}

pub(super) struct ExpertBuffers<'a> {
    scores: Rows<'a, f32>,
    temporary: Rows<'a, f32>,
    selections: Rows<'a, Selection>,
    counters: Rows<'a, u32>,
    runs: Rows<'a, ExpertRun>,
    input_rows: Rows<'a, u32>,
    targets: Rows<'a, TermTarget>,
    hidden: Option<HiddenRows<'a>>,
}

impl RoutedExperts {
    pub fn new(
        model: &ModelConfig,
        config: &ExpertConfig,
        layout: &ShardLayout,
        router: Matrix,
    ) -> Result<Self, EngineError> {
        let mut networks = FeedForward::new(model, layout, &layout.slices.experts, "_exps")?;
        networks.iter_mut().for_each(|networks| networks.clamped_gate = config.clamped_gate);
        let token_experts = layout.find_vector("ffn_gate_tid2eid.weight");
        let [router_bias, selection_bias, output_biases] =
            ["ffn_gate_inp.bias", "exp_probs_b.bias", "ffn_down_exps.bias"].map(|name| layout.find_vector(name));
        let output_biases = output_biases.filter(|_| layout.slices.share.is_first());
        Ok(Self { config: config.clone(), router, router_bias, selection_bias, token_experts, output_biases, networks })
    }

    pub fn take_buffers<'a>(&self, arena: &mut Arena<'a>, row_count: usize) -> ExpertBuffers<'a> {
        let assignment_count = row_count * self.config.active_count;
        ExpertBuffers {
            scores: arena.take_rows(row_count, self.config.count),
            temporary: arena.take_rows(row_count, count_temporary_values(&self.config)),
            selections: arena.take_rows(row_count, self.config.active_count),
            counters: arena.take_rows(self.config.count, 1),
            runs: arena.take_rows(self.config.count, 1),
            input_rows: arena.take_rows(assignment_count, 1),
            targets: arena.take_rows(assignment_count, 1),
            hidden: self.networks.as_ref().map(|networks| networks.take_hidden(arena, assignment_count)),
        }
    }

    /// Adds the held terms of each row's experts, with their weights.
    pub fn add_terms(
        &self,
        context: &mut LayerContext,
        mut arena: Arena,
        input: &InputRows,
        sums: &mut BlockSums,
        locate_next: LocateNext,
    ) -> Result<(), EngineError> {
        let (weights, row_count) = (context.weights, context.batch.get_rows().len());
        let &ModelConfig { hidden_size, residual_scale, .. } = context.config;
        let mut buffers = self.take_buffers(&mut arena, row_count);
        // The experts are not known yet.
        context.pool.set_lookahead(locate_next);
        self.route_rows(context, input, &mut buffers);
        let run_count = buffers.group_by_expert(sums, residual_scale);
        let ExpertBuffers { selections, mut runs, input_rows, targets, mut hidden, .. } = buffers;
        if let Some(biases) = self.output_biases.map(|biases| biases.get_values(weights)) {
            sums.add_biases(context.pool, |row| {
                selections.get_row(row).iter().map(|&Selection { expert, weight }| {
                    (&biases[expert as usize * hidden_size..][..hidden_size], weight * residual_scale)
                })
            });
        }
        let Some((networks, hidden)) = self.networks.as_ref().zip(hidden.as_mut()) else { return Ok(()) };
        let (shard, runs) = (context.shard, &mut runs.as_mut_slice()[..run_count]);
        let mut add_wave = |pool: &mut ComputePool, runs: &[ExpertRun]| {
            // SAFETY: the networks read only the slots of `runs`. Those are leased, or the shard has no cache.
            let get_stack_bytes = &|range| unsafe { shard.weights.get_range(range) };
            let (input_rows, targets) = (Some(input_rows.as_slice()), Some(targets.as_slice()));
            let assignments = Assignments { input, runs, input_rows, targets, get_stack_bytes };
            networks.add_terms(pool, weights, assignments, hidden, sums, locate_next);
        };
        let Some(cache) = &shard.expert_cache else {
            let slices = &shard.layout.slices.experts;
            runs.iter_mut().for_each(|run| run.first_term = slices.get_stack_range(run.expert as usize).start as u32);
            add_wave(context.pool, runs);
            return Ok(());
        };
        let mut pass = cache.begin_pass(runs, row_count);
        while let Some(wave) = pass.wait_for_wave(context.pool)? {
            add_wave(context.pool, wave);
        }
        Ok(())
    }

    fn route_rows(&self, context: &mut LayerContext, input: &InputRows, buffers: &mut ExpertBuffers) {
        let (pool, weights, batch) = (&mut *context.pool, context.weights, &*context.batch);
        multiply_matrices(pool, weights, input, [(&self.router, &mut buffers.scores)]);
        let (isa, bias) = (pool.get_isa(), self.selection_bias.map(|bias| bias.get_values(weights)));
        let rows = (&mut buffers.scores, &mut buffers.temporary, &mut buffers.selections);
        pool.map_rows(input.values.get_row_count(), rows, |row, (scores, temporary, selections)| {
            if let Some(bias) = self.router_bias {
                add_scaled(isa, scores, bias.get_values(weights), 1.0);
            }
            let choice = self.token_experts.map_or(ExpertChoice::Highest { bias }, |table| {
                let table: &[u32] = bytemuck::cast_slice(table.get_values(weights));
                ExpertChoice::Fixed(&table[batch.get_token(row) as usize * selections.len()..])
            });
            select_experts(isa, &self.config, choice, scores, temporary, selections);
        });
    }
}

impl ExpertBuffers<'_> {
    /// Sorts the selections by expert into assignments, with a counting sort. Returns the number of runs.
    fn group_by_expert(&mut self, sums: &BlockSums, residual_scale: f32) -> usize {
        let (counters, runs) = (self.counters.as_mut_slice(), self.runs.as_mut_slice());
        counters.fill(0);
        self.selections.as_slice().iter().for_each(|selection| counters[selection.expert as usize] += 1);
        let (mut run_count, mut first_assignment) = (0, 0);
        for (expert, counter) in counters.iter_mut().enumerate() {
            let assignment_count = std::mem::replace(counter, first_assignment);
            runs[run_count] = ExpertRun { expert: expert as u32, first_assignment, assignment_count, first_term: 0 };
            run_count += usize::from(assignment_count > 0);
            first_assignment += assignment_count;
        }
        let active_count = self.selections.get_width();
        for (row, selections) in self.selections.as_slice().chunks_exact(active_count).enumerate() {
            for selection in selections {
                let assignment = counters[selection.expert as usize] as usize;
                counters[selection.expert as usize] += 1;
                self.input_rows.as_mut_slice()[assignment] = row as u32;
                self.targets.as_mut_slice()[assignment] = sums.create_target(row, selection.weight * residual_scale);
            }
        }
        run_count
    }
}
