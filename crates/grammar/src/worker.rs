//! The child process that runs one grammar at a time. It exits at a limit, when it is idle and when its node ends.

use super::parser::{GrammarParser, GrammarParserFactory, run_on_large_stack};
use super::protocol::{
    CPU_LIMIT_EXIT_CODE, MAX_HEAP_BYTES, MAX_STEP_CPU_TIME, WorkerReply, WorkerRequest, read_message, write_message,
};
use super::token_mask::TokenMask;
use super::{GrammarError, convert_error};
use layerpool_platform::{
    get_heap_growth, limit_heap_growth, lower_process_priority, measure_process_cpu_time, release_free_heap,
    set_heap_limit,
};
use parking_lot::Mutex;
use std::process::exit;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// The last stage is not told when a session ends. If the session does continue, a new worker replays its text.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(100);
/// An ordinary step must not wait behind the owner's programs, and a longer one must not starve the compute threads.
const MAX_NORMAL_PRIORITY_TIME: Duration = Duration::from_millis(200);

/// The priority cannot be raised again, so such a worker is not reused.
static IS_PRIORITY_LOWERED: AtomicBool = AtomicBool::new(false);

/// The CPU time of the process at the start of the running step.
static STEP_START_TIME: Mutex<Option<Duration>> = Mutex::new(None);

/// Serves the parent process on standard input and output. Returns only if it cannot start.
pub fn run_grammar_worker() -> Result<(), GrammarError> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        while let Ok(request) = read_message(&mut std::io::stdin().lock()) {
            _ = sender.send(request);
        }
        exit(0);
    });
    std::thread::spawn(supervise_steps);
    run_on_large_stack(|| serve_requests(Arc::new(Mutex::new(receiver))))
}

fn serve_requests(requests: Arc<Mutex<mpsc::Receiver<WorkerRequest>>>) -> Result<(), GrammarError> {
    let receive_request = move || requests.lock().recv_timeout(IDLE_TIMEOUT).unwrap_or_else(|_| exit(0));
    let WorkerRequest::SetVocabulary(tokens) = receive_request() else {
        return Err(convert_error("the first message is not the vocabulary"));
    };
    let receive_encoding = receive_request.clone();
    let encode_text = move |bytes: &[u8]| {
        send_reply(&WorkerReply::EncodeText(bytes.to_vec()));
        let WorkerRequest::EncodedText(tokens) = receive_encoding() else { exit(1) };
        tokens
    };
    let factory = GrammarParserFactory::new(tokens, Box::new(encode_text));
    release_free_heap();
    limit_heap_growth(MAX_HEAP_BYTES).map_err(convert_error)?;
    send_reply(&WorkerReply::Ready);
    let mut parser = None;
    loop {
        match receive_request() {
            WorkerRequest::ComputeMask { grammar, tokens, heap_limit_bytes } => {
                set_heap_limit(heap_limit_bytes);
                let is_new_text = grammar.is_some();
                let factory = factory.as_ref().map_err(Clone::clone);
                let mask = factory.and_then(|factory| compute_mask(factory, &mut parser, grammar, &tokens));
                // The next request is read before its limit is known.
                set_heap_limit(MAX_HEAP_BYTES.max(heap_limit_bytes));
                if is_new_text {
                    release_free_heap();
                }
                send_reply(&WorkerReply::Mask { mask, heap_bytes: get_heap_growth() });
            }
            _ if IS_PRIORITY_LOWERED.load(Relaxed) => exit(0),
            _ => {
                parser = None;
                release_free_heap();
            }
        }
    }
}

fn compute_mask(
    factory: &GrammarParserFactory,
    parser: &mut Option<GrammarParser>,
    grammar: Option<String>,
    tokens: &[u32],
) -> Result<TokenMask, GrammarError> {
    if let Some(grammar) = grammar {
        *parser = Some(run_step(|| factory.create_parser(grammar)));
    }
    let parser = parser.as_mut().ok_or_else(|| convert_error("the worker has no grammar"))?;
    tokens.iter().try_for_each(|&id| run_step(|| parser.accept_token(id)))?;
    run_step(|| parser.compute_mask())
}

fn run_step<T>(step: impl FnOnce() -> T) -> T {
    *STEP_START_TIME.lock() = Some(get_cpu_time());
    let result = step();
    *STEP_START_TIME.lock() = None;
    result
}

fn supervise_steps() {
    loop {
        std::thread::sleep(WATCHDOG_INTERVAL);
        let Some(start_time) = *STEP_START_TIME.lock() else { continue };
        let step_time = get_cpu_time().saturating_sub(start_time);
        if step_time > MAX_STEP_CPU_TIME {
            exit(CPU_LIMIT_EXIT_CODE);
        }
        if step_time > MAX_NORMAL_PRIORITY_TIME && !IS_PRIORITY_LOWERED.swap(true, Relaxed) {
            _ = lower_process_priority();
        }
        send_reply(&WorkerReply::Busy);
    }
}

fn get_cpu_time() -> Duration {
    measure_process_cpu_time().expect("every supported system has a clock of CPU time")
}

fn send_reply(reply: &WorkerReply) {
    write_message(&mut std::io::stdout().lock(), reply).unwrap_or_else(|_| exit(0));
}
