//! The parts of a response that are too large for a JSON tree. An encoder puts a placeholder in the tree, which is
//! replaced as the response is written.

use super::completion::Completion;
use crate::ServedModel;
use axum::body::Bytes;
use futures::{Stream, StreamExt, stream};
use layerpool_types::SampledToken;
use serde_json::Value;
use std::sync::Arc;

/// A chunk has about 20 kB with 20 alternatives for each token.
const TOKENS_PER_CHUNK: usize = 16;

/// Builds an array's element from a token and its text offset.
pub type ElementBuilder = fn(&ServedModel, &SampledToken, usize) -> Value;

#[derive(Clone)]
pub enum Fragment {
    /// Shared by all events that contain it.
    Text(Bytes),
    /// A JSON array with an element for each token of a whole response.
    TokenArray(ElementBuilder),
}

impl Completion {
    /// Stands for the encoder's fragment `index`. Neither the request nor the model's output can contain the random id.
    pub fn build_placeholder(&self, index: usize) -> Value {
        format!("{}:{index}:{}", self.id, self.choice_index).into()
    }
}

/// Text, with its placeholders replaced.
#[derive(Clone)]
pub struct FragmentList {
    /// Each with the tokens of its choice.
    fragments: Vec<(Fragment, Option<Arc<TokenList>>)>,
    model: Arc<ServedModel>,
}

/// Tokens with their text offsets.
type TokenList = Vec<(SampledToken, usize)>;

impl FragmentList {
    /// A whole response has an entry of `choice_tokens` for each choice.
    pub fn new(
        completion: &Completion,
        text: String,
        replacements: &[Fragment],
        choice_tokens: Vec<TokenList>,
    ) -> Self {
        let (prefix, mut fragments) = (format!("\"{}:", completion.id), Vec::new());
        let (mut remainder, choice_tokens) = (&text[..], Vec::from_iter(choice_tokens.into_iter().map(Arc::new)));
        while let Some((before, after)) = remainder.split_once(&prefix)
            && let Some((indexes, after)) = after.split_once('"')
            && let Some((index, choice_index)) = indexes.split_once(':')
            && let Some(replacement) = index.parse().ok().and_then(|index: usize| replacements.get(index))
        {
            let tokens = choice_index.parse().ok().and_then(|index: usize| choice_tokens.get(index).cloned());
            fragments.extend([(Fragment::Text(before.to_owned().into()), None), (replacement.clone(), tokens)]);
            remainder = after;
        }
        fragments.push((Fragment::Text(remainder.to_owned().into()), None));
        Self { fragments, model: completion.request.model.clone() }
    }

    /// Encodes every array once, and keeps none of it.
    pub async fn count_bytes(&self) -> usize {
        self.clone().encode_chunks().fold(0, async |byte_count, chunk| byte_count + chunk.len()).await
    }

    pub async fn encode_bytes(self) -> Vec<u8> {
        self.encode_chunks().map(Vec::from).concat().await
    }

    pub fn encode_chunks(self) -> impl Stream<Item = Bytes> {
        let Self { fragments, model } = self;
        stream::iter(fragments).flat_map(move |(fragment, tokens)| match fragment {
            Fragment::Text(text) => stream::iter([text]).left_stream(),
            Fragment::TokenArray(builder) => {
                encode_array(model.clone(), tokens.unwrap_or_default(), builder).right_stream()
            }
        })
    }
}

fn encode_array(
    model: Arc<ServedModel>,
    tokens: Arc<TokenList>,
    build_element: ElementBuilder,
) -> impl Stream<Item = Bytes> {
    let chunks = stream::iter((0..tokens.len()).step_by(TOKENS_PER_CHUNK)).then(move |start_index| {
        let entries = tokens.iter().enumerate().skip(start_index).take(TOKENS_PER_CHUNK);
        let elements = entries.map(|(index, (token, text_offset))| {
            format!("{}{}", if index == 0 { "" } else { "," }, build_element(&model, token, *text_offset))
        });
        let chunk = Bytes::from(elements.collect::<String>());
        // A long array takes seconds, and this thread also serves the cluster.
        async {
            tokio::task::yield_now().await;
            chunk
        }
    });
    stream::iter([Bytes::from("[")]).chain(chunks).chain(stream::iter([Bytes::from("]")]))
}
