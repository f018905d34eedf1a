//! Fuzz targets for the messages of chain links and of requests, and for erasure-coded datagrams.

use crate::{
    ring::{
        erasure::{Assembly, Piece, split_message},
        frame::{
            Completion, Fence, Frame, PageAllocation, PageMessage, RestoreRequest, SessionSetup, StoreRequest, Timing,
            Work, WorkId, WorkKind,
        },
        link::{LinkMessage, read_frames, write_frame},
    },
    routing::request_server::{RouterMessage, StreamMessage},
    stage::leases::{Lease, Leases, StreamId},
};
use futures::FutureExt;
use layerpool_page_store::{PageFormat, PageKey};
use layerpool_transport::testing::{FuzzTarget, decode_sequence, encode_sample};
use layerpool_types::{ChainId, ContentHash, GenerationEvent, NodeId, SampledToken};
use std::{borrow::Cow, sync::LazyLock};
use tokio::runtime::{Builder, Runtime};

pub const TARGETS: &[FuzzTarget] = &[
    FuzzTarget { name: "frames", list_samples: list_streams, check_input: check_stream },
    FuzzTarget { name: "erasure", list_samples: list_pieces, check_input: check_pieces },
];

const MAX_ACTIVATION_BYTES: usize = 64;

/// Reads have timeouts, which need a clock.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Builder::new_current_thread().enable_time().build().unwrap());

fn create_page(fence: Fence) -> (PageAllocation, PageKey) {
    let allocation = PageAllocation { page: 5, version: 1 };
    let key = PageFormat { model: fence.chain.hash, numerics_fingerprint: 1 }.derive_root_key(Default::default());
    (allocation, key)
}

pub(crate) fn create_work(fence: Fence) -> Work {
    let (allocation, key) = create_page(fence);
    Work {
        images: None,
        buffer_permit: Default::default(),
        slot: 1,
        id: WorkId { branch: 9, sequence: 1 },
        start_position: 32,
        row_count: 2,
        kind: WorkKind::Prompt { remaining_rows: 5 },
        draft_tokens: vec![3],
        session_setup: Some(Box::new(SessionSetup {
            sampling: Default::default(),
            generated_tokens: vec![6],
            page_copy: None,
        })),
        kept_page_count: 0,
        new_pages: vec![4, 5],
        allocations: vec![allocation],
        state: Default::default(),
        store_request: Some(Box::new(StoreRequest {
            segment: Some(((allocation, key), 32..33)),
            ..Default::default()
        })),
        prediction: None,
        replayed_layers: None,
        row_keys: Vec::new(),
        next_layer: 8,
        timing: Timing::default(),
    }
}

fn list_streams() -> Vec<Vec<u8>> {
    let fence = Fence { chain: ChainId { epoch: 1, hash: ContentHash([1; 32]) }, incarnation: 2 };
    let (allocation, key) = create_page(fence);
    let restore = PageMessage::Restore(RestoreRequest {
        page_chains: Vec::new(),
        row_keys: Default::default(),
        slot: 1,
        pages: vec![(allocation, key)],
        segment_keys: vec![(0, vec![key])],
        page_timeout: Default::default(),
    });
    let work = create_work(fence);
    let tokens = vec![SampledToken { id: 7, logprob: Some(-1.0), top_logprobs: vec![(7, -1.0)], ..Default::default() }];
    let completion = Completion { slot: 1, end_position: 34, id: work.id, tokens, drafts: None, timing: work.timing };
    let leases =
        Leases::from([(StreamId { router: NodeId([2; 32]), number: 3 }, Lease { plan_epoch: 1, is_early: true })]);
    let mut stream = Vec::new();
    let fragment = <LinkMessage>::Fragment(Cow::Borrowed(serde_bytes::Bytes::new(&[0; MAX_ACTIVATION_BYTES])));
    RUNTIME.block_on(layerpool_transport::write_message(&mut stream, &fragment)).unwrap();
    for frame in [
        Frame::Work(fence, work, Vec::new()),
        Frame::Completion(fence, completion),
        Frame::Begin(fence, Default::default(), leases.clone()),
        Frame::Leases { fence, leases, may_grant: true },
        Frame::Pages(fence, restore),
        Frame::Verdict(fence, Default::default()),
        Frame::Flush(fence, 0),
    ] {
        RUNTIME.block_on(write_frame(&mut stream, &frame)).unwrap();
    }
    let estimate = RouterMessage::EstimateRequest {
        is_follow_up: true,
        has_shared_scope: false,
        chain: fence.chain,
        scopes: Default::default(),
        prompt: Cow::Borrowed(&[1, 2]),
        conversation_key: 3,
    };
    let event = StreamMessage::Event { index: 0, event: GenerationEvent::Queued { position: 1 } };
    vec![stream, encode_sample(&estimate), encode_sample(&event)]
}

/// As a chain link's byte stream, and as one message in each direction of a request's connection.
fn check_stream(bytes: &[u8]) {
    let check_frame = |frame: Frame| {
        assert!(size_of_val(frame.get_activations()) <= MAX_ACTIVATION_BYTES);
        if let Frame::Work(_, work, _) = frame {
            assert!(work.get_certain_end_position() <= work.get_end_position());
        }
    };
    let _context = RUNTIME.enter();
    _ = read_frames(&mut &*bytes, MAX_ACTIVATION_BYTES, check_frame).now_or_never().expect("no read waits");
    _ = (postcard::from_bytes::<RouterMessage>(bytes), postcard::from_bytes::<StreamMessage>(bytes));
}

/// Without its first piece, each message needs a recovery piece.
fn list_pieces() -> Vec<Vec<u8>> {
    let encode_pieces = |length| split_message(vec![7; length]).unwrap()[1..].iter().flat_map(encode_sample).collect();
    [1, 100, 1300].map(encode_pieces).into()
}

fn check_pieces(bytes: &[u8]) {
    let mut assembly = Assembly::default();
    let messages = Vec::from_iter(decode_sequence::<Piece>(bytes).filter_map(|piece| assembly.add_piece(piece)));
    assert!(messages.len() <= 1 && messages.iter().all(|message| message.len() <= bytes.len()));
}

#[test]
fn corrupted_inputs_yield_nothing_oversized() {
    TARGETS.iter().for_each(|target| target.check_corruptions(3000));
}
