//! Arrivals beyond the capacity, from clients that cancel.

use super::{
    admission::{Clients, WIDE_CONFIG},
    *,
};

/// A request takes this many steps of the chain.
const ANSWER_TOKENS: u32 = 20;
const TIMEOUT_STEPS: usize = 60 * ANSWER_TOKENS as usize;

fn is_refused(clients: &Clients, id: RequestId) -> bool {
    clients.chain.events[&id].last() == Some(&GenerationEvent::Failed(GenerationError::QueueFull))
}

/// Submits three times the capacity for four timeouts. Returns the ids of the third timeout.
fn run_overload(clients: &mut Clients, get_user_key: fn(usize) -> u64) -> Vec<RequestId> {
    let (mut deadlines, mut ids) = (VecDeque::new(), Vec::new());
    for step in 0..4 * TIMEOUT_STEPS {
        if step % 7 == 0 {
            let id = clients.submit_request(get_user_key(step / 7), 5, ANSWER_TOKENS);
            deadlines.push_back((step + TIMEOUT_STEPS, id));
            ids.extend((step / TIMEOUT_STEPS == 2).then_some(id));
        }
        if let Some((_, id)) = deadlines.pop_front_if(|(deadline, _)| *deadline == step) {
            clients.chain.scheduler.handle_client_cancellation(id, clients.chain.clock);
        }
        clients.run_steps(1);
    }
    ids
}

#[test]
fn overload_is_refused_at_once_and_the_admitted_requests_finish_in_time() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    let ids = run_overload(&mut clients, |index| index as u64);
    let (refused, admitted): (Vec<_>, Vec<_>) = ids.into_iter().partition(|&id| is_refused(&clients, id));
    assert!(refused.iter().all(|id| clients.chain.events[id].len() == 1));
    assert!(admitted.len() >= 54 && admitted.iter().all(|&id| clients.has_finished(id)), "{}", admitted.len());

    clients.chain.run_until_idle();
    let ids = Vec::from_iter((0..100).map(|_| clients.submit_request(0, 5, ANSWER_TOKENS)));
    assert!(!ids.into_iter().any(|id| is_refused(&clients, id)));
}

#[test]
fn only_the_user_who_causes_an_overload_is_refused() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    let ids = run_overload(&mut clients, |index| if index % 6 == 0 { index as u64 } else { 1 });
    assert!(ids.iter().any(|&id| is_refused(&clients, id)));
    for id in ids.into_iter().filter(|id| id % 6 == 0) {
        assert_eq!(clients.chain.list_tokens(id).len(), ANSWER_TOKENS as usize);
    }
}

#[test]
fn stop_strings_and_an_interrupted_script_cause_no_refusal() {
    let mut clients = Clients::new(WIDE_CONFIG, 0);
    let submit_request =
        |clients: &mut Clients| clients.submit_modified(5, 100, |request| request.may_end_early = true);
    let mut ids = Vec::from_iter((0..60).map(|_| submit_request(&mut clients)));
    for index in (0..60).cycle().take(6000) {
        clients.run_steps(1);
        if clients.chain.list_tokens(ids[index]).len() >= 10 {
            clients.chain.scheduler.handle_client_cancellation(ids[index], clients.chain.clock);
            ids[index] = submit_request(&mut clients);
        }
        assert!(!is_refused(&clients, ids[index]));
    }
    let script_ids = Vec::from_iter((0..60).map(|_| clients.submit_request(0, 5, 100)));
    clients.run_steps(400);
    script_ids.into_iter().for_each(|id| clients.chain.scheduler.handle_client_cancellation(id, clients.chain.clock));
    let id = clients.submit_request(0, 5, 100);
    assert!(!is_refused(&clients, id) && !ids.into_iter().any(|id| is_refused(&clients, id)));
}
