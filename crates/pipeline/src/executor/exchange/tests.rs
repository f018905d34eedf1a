use super::*;
use rand::{Rng, SeedableRng, seq::IndexedMutRandom};
use rand_chacha::ChaCha8Rng;

const KEY: WorkKey = (1, WorkId { branch: 1, sequence: 0 });
const DIRECT_ROUTE: Route =
    Route { row_count: 3, is_bulk: false, is_scattered: false, is_gathered: false, is_final: false };
const SCATTERED_ROUTE: Route = Route { is_bulk: true, is_scattered: true, ..DIRECT_ROUTE };

/// One value for each row.
impl RowSums for Vec<u8> {
    fn pack_rows(&self, rows: Range<usize>, bytes: &mut Vec<u8>) {
        bytes.extend(&self[rows]);
    }

    fn add_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String> {
        let sums = Vec::from_iter(self[rows.clone()].iter().zip(bytes).map(|(sum, term)| sum.wrapping_add(*term)));
        self.set_packed(rows, &sums)
    }

    fn set_packed(&mut self, rows: Range<usize>, bytes: &[u8]) -> Result<(), String> {
        (rows.len() == bytes.len()).then(|| self[rows].copy_from_slice(bytes)).ok_or("wrong length".into())
    }
}

fn create_member(index: usize, count: usize) -> Exchanges<Vec<u8>> {
    Exchanges::new(index, count, 0, 2)
}

/// What member 1 of 3 sends to member 0 in the first pass.
fn build_payload(route: Route) -> Bytes {
    let mut sender = create_member(1, 3);
    sender.start_exchange(KEY, route, vec![1; route.row_count]).unwrap();
    std::iter::from_fn(|| sender.poll_payload()).find(|(receiver, ..)| *receiver == 0).unwrap().2
}

#[test]
fn every_route_gives_the_total_in_any_order_of_arrival_and_leaves_nothing_behind() {
    const PASS_COUNT: usize = 4;
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (member_count, row_count) = (random.random_range(2..7), random.random_range(1..9));
        let route =
            Route { row_count, ..[DIRECT_ROUTE, SCATTERED_ROUTE, Route::create_gather(0, false)][seed as usize % 3] };
        let compute_term = |member: usize, pass: usize, row: usize| (1 << member) + (7 * pass + 3 * row) as u8;
        let mut members = Vec::from_iter((0..member_count).map(|index| create_member(index, member_count)));
        // By member: the passes that it has started and finished.
        let mut counts = vec![(0, 0); member_count];
        let mut links: Vec<(usize, usize, VecDeque<Bytes>)> = Vec::new();
        links.extend((0..member_count.pow(2)).map(|pair| (pair / member_count, pair % member_count, VecDeque::new())));
        for _ in 0..20_000 {
            let (sender, receiver, payloads) = links.choose_mut(&mut random).unwrap();
            let (index, (started_count, finished_count)) = (*receiver, &mut counts[*receiver]);
            if let Some(payload) = payloads.pop_front() {
                members[index].handle_payload(*sender, payload).unwrap();
            } else if sender == receiver && started_count == finished_count && *started_count < PASS_COUNT {
                let sums = (0..row_count).map(|row| compute_term(index, *started_count, row)).collect();
                *started_count += 1;
                members[index]
                    .start_exchange(KEY, Route { is_final: *started_count == PASS_COUNT, ..route }, sums)
                    .unwrap();
            }
            while let Some(event) = members[index].poll_event() {
                let ExchangeEvent::Finished(_, sums) = event else { continue };
                let terms = |row| (0..member_count).map(move |member| (member, row));
                let add_term = |sum: u8, (member, row)| sum.wrapping_add(compute_term(member, *finished_count, row));
                let expected = Vec::from_iter((0..row_count).map(|row| terms(row).fold(0, add_term)));
                *finished_count += 1;
                if (*finished_count < PASS_COUNT && !route.is_gathered) || index + 1 == member_count {
                    assert_eq!(sums, expected, "seed {seed}");
                }
                if *finished_count == PASS_COUNT && index + 1 == member_count {
                    assert!(counts.iter().all(|&(_, count)| count == PASS_COUNT), "seed {seed}: {counts:?}");
                    break;
                }
            }
            while let Some((receiver, _, payload)) = members[index].poll_payload() {
                links[index * member_count + receiver].2.push_back(payload);
            }
        }
        assert_eq!(counts, vec![(PASS_COUNT, PASS_COUNT); member_count], "seed {seed}");
        assert!(members.iter().all(|member| member.works.is_empty()), "seed {seed}");
    }
}

#[test]
fn repeated_part_is_refused_before_and_after_the_own_block() {
    for has_started in [false, true] {
        let mut member = create_member(0, 3);
        if has_started {
            member.start_exchange(KEY, DIRECT_ROUTE, vec![0; 3]).unwrap();
        }
        let results = [(); 2].map(|()| member.handle_payload(1, build_payload(DIRECT_ROUTE)));
        assert_eq!(results, [Ok(()), Err(ExchangeError::UnexpectedPart { member: 1, slot: 1, pass_index: 0 })]);
    }
}

#[test]
fn truncated_misrouted_and_premature_payloads_are_refused() {
    let payload = build_payload(DIRECT_ROUTE);
    for length in 1..payload.len() {
        assert_eq!(
            create_member(0, 3).handle_payload(1, payload.slice(..length)),
            Err(ExchangeError::InvalidPayload(1))
        );
    }
    for sender in [0, 3] {
        assert_eq!(
            create_member(0, 3).handle_payload(sender, payload.clone()),
            Err(ExchangeError::InvalidPayload(sender))
        );
    }
    assert!(Exchanges::<Vec<u8>>::new(0, 3, 0, 1).handle_payload(1, payload.clone()).is_err(), "slot 1 does not exist");
    assert!(Exchanges::<Vec<u8>>::new(0, 3, 2, 2).handle_payload(1, payload).is_err(), "the passes start at 2");

    let mut member = create_member(0, 3);
    member.handle_payload(1, build_payload(SCATTERED_ROUTE)).unwrap();
    assert!(matches!(
        member.start_exchange(KEY, DIRECT_ROUTE, vec![0; 3]),
        Err(ExchangeError::InvalidSums { member: 1, .. })
    ));
}

#[test]
fn dropped_work_leaves_nothing_behind_and_its_late_parts_are_ignored() {
    let mut member = create_member(0, 3);
    member.handle_payload(1, build_payload(DIRECT_ROUTE)).unwrap();
    member.drop_works(0, WorkId { branch: 2, sequence: 0 });
    assert!(member.is_awaited(KEY));
    member.drop_works(1, WorkId { branch: 2, sequence: 0 });
    member.handle_payload(2, build_payload(DIRECT_ROUTE)).unwrap();
    assert!(member.works.is_empty());
}

#[test]
fn works_of_one_batch_share_a_payload() {
    let mut member = create_member(0, 2);
    (0..2).for_each(|slot| member.start_exchange((slot, KEY.1), DIRECT_ROUTE, vec![0; 3]).unwrap());
    assert_eq!(std::iter::from_fn(|| member.poll_payload()).count(), 1);
}
