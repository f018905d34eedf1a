//! Answers JSON requests about one model, a line each, for the comparisons in `tools/`.
//!
//! Usage: `evaluate MODEL_PATH`. Each answer has the result, or `error`, and the `seconds` that it took.

use layerpool_chat::{ChatInput, ChatTemplate, OutputEvent, ToolChoice};
use layerpool_engine::{ComputePool, Isa, Reference, Segment, StageModel, load_all_shards};
use layerpool_grammar::GrammarCompiler;
use layerpool_model::ModelFile;
use layerpool_model::testing::dequantize_model;
use layerpool_tokenizer::Tokenizer;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum Request {
    Prompt {
        text: String,
    },
    Chat {
        template: String,
        messages: Vec<Value>,
        #[serde(default)]
        tools: Vec<Value>,
        enable_thinking: Option<bool>,
        #[serde(default)]
        continue_final_message: bool,
        unix_seconds: i64,
        /// Tool calls, which are checked against the grammar and parsed.
        output: Option<String>,
        /// Whether `output` is only parsed.
        #[serde(default)]
        is_output_free: bool,
    },
    DraftLogits {
        tokens: Vec<u32>,
        draft_count: usize,
    },
    LayerOutputs {
        tokens: Vec<u32>,
        dequantizes_weights: bool,
    },
    Logits {
        tokens: Vec<u32>,
    },
    Perplexity {
        scored_text: String,
        token_count: usize,
    },
}

fn answer_request(model: &ModelFile, tokenizer: &Arc<Tokenizer>, request: Request) -> anyhow::Result<Value> {
    Ok(match request {
        Request::Prompt { text } => json!({"tokens": tokenizer.encode_prompt(&text)}),
        Request::Chat {
            template,
            messages,
            tools,
            enable_thinking,
            continue_final_message,
            unix_seconds,
            output,
            is_output_free,
        } => {
            let input = ChatInput {
                messages,
                tools,
                enable_thinking,
                unix_seconds,
                continues_final_message: continue_final_message,
                tool_choice: if output.is_some() && !is_output_free { ToolChoice::Required } else { ToolChoice::Auto },
                allows_parallel_tool_calls: true,
                ..Default::default()
            };
            let mut prompt = ChatTemplate::new(&template, None)?.encode_chat(tokenizer, &input)?;
            let Some(output) = output else { return Ok(json!({"tokens": prompt.tokens})) };
            if let Some(grammar) = prompt.grammar {
                let mut matcher = GrammarCompiler::new(tokenizer.clone()).compile_grammar(&grammar)?;
                for id in tokenizer.encode_text(&output).into_iter().chain([tokenizer.get_stop_tokens()[0]]) {
                    matcher.accept_token(id).map_err(|error| anyhow::anyhow!("{output:?}: {error}"))?;
                }
            }
            let events = [prompt.output_parser.push_text(&output), prompt.output_parser.finish_output()].concat();
            let calls = events.into_iter().map(|event| match event {
                OutputEvent::ToolCall { name, arguments } => {
                    Ok(json!({"name": name, "arguments": arguments.parse::<Value>()?}))
                }
                event => anyhow::bail!("expected a tool call, got {event:?}"),
            });
            json!({"calls": calls.collect::<anyhow::Result<Value>>()?})
        }
        Request::DraftLogits { tokens, draft_count } => {
            json!({"logits": list_draft_logits(model, &tokens, draft_count)?})
        }
        Request::LayerOutputs { tokens, dequantizes_weights } => {
            let float_model = dequantizes_weights.then(|| dequantize_model(model)).transpose()?.flatten();
            let mut outputs = vec![Vec::new(); model.get_header().config.layer_count];
            visit_layer_outputs(float_model.as_ref().unwrap_or(model), &tokens, |layer, _, row| {
                outputs[layer].push(row.to_vec());
            })?;
            json!({"outputs": outputs})
        }
        Request::Logits { tokens } => {
            let float_model = dequantize_model(model)?;
            json!({
                "logits": compute_logits(float_model.as_ref().unwrap_or(model), &tokens)?,
                "quantized_logits": float_model.map(|_| compute_logits(model, &tokens)).transpose()?,
                "selections": list_selections(model, &tokens)?,
            })
        }
        Request::Perplexity { scored_text, token_count } => {
            let tokens = tokenizer.encode_prompt(&scored_text);
            anyhow::ensure!(tokens.len() > token_count, "scored_text has only {} tokens", tokens.len());
            let (thread_count, mut losses) = (std::thread::available_parallelism()?.get(), Vec::new());
            let mut reference = Reference::load_model(model, token_count as u32, thread_count, Isa::detect_best())?;
            reference.evaluate_tokens(&tokens[..token_count], |position, logits| {
                let expected = logits[tokens[position + 1] as usize];
                losses.push(logits.iter().map(|logit| f64::from(logit - expected).exp()).sum::<f64>().ln());
            })?;
            json!({"perplexity": (losses.iter().sum::<f64>() / token_count as f64).exp()})
        }
    })
}

fn compute_logits(model: &ModelFile, tokens: &[u32]) -> anyhow::Result<Vec<Vec<f32>>> {
    let mut rows = vec![Vec::new(); tokens.len()];
    let mut reference = Reference::load_model(model, tokens.len() as u32, 1, Isa::detect_best())?;
    reference.evaluate_tokens(tokens, |position, logits| rows[position] = logits.to_vec())?;
    Ok(rows)
}

/// For each position, the logits of `draft_count` steps of the prediction layer, which is given the following `tokens`.
fn list_draft_logits(model: &ModelFile, tokens: &[u32], draft_count: usize) -> anyhow::Result<Vec<Vec<Vec<f32>>>> {
    let (header, pool) = (model.get_header(), &mut ComputePool::new(1, Isa::detect_best())?);
    let (shards, page_count) =
        (load_all_shards(model, pool)?, (tokens.len() as u32).div_ceil(layerpool_types::PAGE_TOKENS));
    let mut stage = StageModel::new(
        header,
        0..header.config.layer_count as u32,
        layerpool_types::Share::WHOLE,
        shards.clone(),
        page_count,
    )?
    .with_prediction_layer(&shards, 1)?;
    let (page_table, mut previous_row, mut results) = (&Vec::from_iter(0..page_count), None, Vec::new());
    for (start_position, window) in (0..).zip(tokens.windows(1 + draft_count)) {
        let mut row = vec![0.0; stage.get_row_width()];
        stage.embed_tokens(&window[..1], &mut row)?;
        let mut segments = [Segment { activations: &mut row, start_position, page_table, state: Default::default() }];
        stage.run_layers(pool, stage.get_layer_range(), &mut segments)?;
        stage.store_prediction_rows(pool, &segments[0], &window[..1], previous_row.as_deref())?;
        let (mut state, mut steps) = (stage.start_drafts(0, &row, start_position, page_table)?, Vec::new());
        for &token in &window[1..] {
            stage.advance_drafts(pool, &mut [&mut state], &[token])?;
            stage.compute_draft_logits(pool, &[&state], |_, logits| steps.push(logits.to_vec()))?;
        }
        results.push(steps);
        previous_row = Some(row);
    }
    Ok(results)
}

/// For each layer with an indexer and each token that cannot attend to all earlier ones, the selected positions or pools.
fn list_selections(model: &ModelFile, tokens: &[u32]) -> anyhow::Result<Vec<Vec<Vec<u32>>>> {
    let config = &model.get_header().config;
    let Some(indexer) = &config.indexer else { return Ok(Vec::new()) };
    let mut selections = vec![Vec::new(); indexer.layers.len()];
    visit_layer_outputs(model, tokens, |layer, position, row| {
        if let Ok(index) = indexer.layers.binary_search(&layer)
            && position >= indexer.selected_count
        {
            let pool_size = indexer.pool_size.unwrap_or(1);
            let pools = row[config.get_selection_column()..][..indexer.selected_count].chunks_exact(pool_size);
            selections[index].push(pools.map(|positions| positions[0].to_bits() / pool_size as u32).collect());
        }
    })?;
    Ok(selections)
}

/// Calls `visit` with each layer, each position, and the row that the layer passes on.
fn visit_layer_outputs(
    model: &ModelFile,
    tokens: &[u32],
    mut visit: impl FnMut(usize, usize, &[f32]),
) -> anyhow::Result<()> {
    let (header, pool) = (model.get_header(), &mut ComputePool::new(1, Isa::detect_best())?);
    let page_count = (tokens.len() as u32).div_ceil(layerpool_types::PAGE_TOKENS);
    let mut stage = StageModel::new(
        header,
        0..header.config.layer_count as u32,
        layerpool_types::Share::WHOLE,
        load_all_shards(model, pool)?,
        page_count,
    )?
    .with_slots(1)?;
    let (page_table, activations) = (&Vec::from_iter(0..page_count), &mut vec![0.0; stage.get_row_width()]);
    for (start_position, &token) in (0..).zip(tokens) {
        stage.embed_tokens(&[token], activations)?;
        for layer in stage.get_layer_range() {
            stage.run_layers(
                pool,
                layer..layer + 1,
                &mut [Segment { activations, start_position, page_table, state: Default::default() }],
            )?;
            visit(layer as usize, start_position as usize, activations);
        }
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let path = std::env::args_os().nth(1).ok_or_else(|| anyhow::anyhow!("usage: evaluate MODEL_PATH"))?;
    let model = ModelFile::open_path(path.as_ref())?;
    let tokenizer = Arc::new(Tokenizer::new(&model.get_metadata().vocabulary)?);
    for line in std::io::stdin().lines() {
        let request = serde_json::from_str(&line?)?;
        let start = Instant::now();
        let mut answer =
            answer_request(&model, &tokenizer, request).unwrap_or_else(|error| json!({"error": error.to_string()}));
        answer["seconds"] = start.elapsed().as_secs_f64().into();
        println!("{answer}");
    }
    Ok(())
}
