//! Lets the members of an object, or the arguments of a call, come in any order. A 64-bit state records those that have
//! come, both in llguidance's parametric rules and in the matcher.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occurrence {
    Required,
    Optional,
    /// Any number of times.
    Repeated,
    /// Any number of times, after all required members.
    Trailing,
}

/// How the state records one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Tracking {
    /// The member sets the bit with this index.
    Bit(u32),
    /// The member is the required one with this index, and the low bits count those.
    Counter(u64),
    Untracked,
    UntrackedAfterRequired,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MemberOrder {
    /// By member.
    trackings: Vec<Tracking>,
    /// The low bits, which have `complete_value` once all required members have come.
    required_bit_count: u32,
    complete_value: u64,
    /// The state that no member can follow. `None` if one always can.
    exhausted_state: Option<u64>,
    bit_count: u32,
}

impl MemberOrder {
    /// The required members keep their order if `keeps_required_order`, or if the state has too few bits for them. An optional
    /// member for which no bit is left can repeat.
    pub fn new(occurrences: &[Occurrence], keeps_required_order: bool) -> Self {
        Self::from_low_bits(occurrences, keeps_required_order, u64::BITS)
    }

    /// As `new`, with only the lowest `bit_count` bits of the state.
    pub fn from_low_bits(occurrences: &[Occurrence], keeps_required_order: bool, bit_count: u32) -> Self {
        let required_count = occurrences.iter().filter(|&&each| each == Occurrence::Required).count() as u64;
        let has_counter = keeps_required_order || required_count > bit_count.into();
        let (required_bit_count, complete_value) = match has_counter {
            true => (u64::BITS - required_count.leading_zeros(), required_count),
            false => (required_count as u32, build_mask(required_count as u32)),
        };
        let (mut required_indexes, mut optional_bits) = (0..required_count, required_bit_count..bit_count);
        let select_tracking = |occurrence: &Occurrence| match occurrence {
            Occurrence::Required if has_counter => required_indexes.next().map(Tracking::Counter),
            Occurrence::Required => required_indexes.next().map(|index| Tracking::Bit(index as u32)),
            Occurrence::Optional => optional_bits.next().map(Tracking::Bit),
            Occurrence::Repeated => None,
            Occurrence::Trailing => Some(Tracking::UntrackedAfterRequired),
        };
        let trackings =
            Vec::from_iter(occurrences.iter().map(select_tracking).map(|each| each.unwrap_or(Tracking::Untracked)));
        let exhausted_state = trackings.iter().try_fold(complete_value, |state, tracking| match tracking {
            Tracking::Bit(index) => Some(state | 1 << index),
            Tracking::Counter(_) => Some(state),
            Tracking::Untracked | Tracking::UntrackedAfterRequired => None,
        });
        Self { trackings, required_bit_count, complete_value, exhausted_state, bit_count }
    }

    /// The state after the member `index`, if that can follow in `state`. The first state is 0.
    pub fn advance_state(&self, state: u64, index: usize) -> Option<u64> {
        match self.trackings[index] {
            Tracking::Bit(bit) => (state >> bit & 1 == 0).then_some(state | 1 << bit),
            Tracking::Counter(count) => (state & build_mask(self.required_bit_count) == count).then(|| state + 1),
            Tracking::Untracked => Some(state),
            Tracking::UntrackedAfterRequired => self.is_complete(state).then_some(state),
        }
    }

    pub fn is_complete(&self, state: u64) -> bool {
        state & build_mask(self.required_bit_count) == self.complete_value
    }

    pub fn is_exhausted(&self, state: u64) -> bool {
        self.exhausted_state == Some(state)
    }

    /// `advance_state` in Lark: the parameter of the rule that follows the member `index`, and the member's condition.
    pub fn write_transition(&self, index: usize) -> String {
        let bit_count = self.required_bit_count;
        match self.trackings[index] {
            Tracking::Bit(bit) => format!("::set_bit({bit}) %if bit_clear({bit})"),
            Tracking::Counter(count) => format!("::incr([0:{bit_count}]) %if eq([0:{bit_count}], {count})"),
            Tracking::Untracked => "::_".to_owned(),
            Tracking::UntrackedAfterRequired => format!("::_ %if {}", self.write_complete_condition()),
        }
    }

    pub fn write_complete_condition(&self) -> String {
        match self.required_bit_count {
            0 => "ge(_, 0)".to_owned(),
            bit_count => format!("eq([0:{bit_count}], {:#x})", self.complete_value),
        }
    }

    pub fn write_exhausted_condition(&self) -> String {
        self.exhausted_state.map_or("lt(_, 0)".to_owned(), |state| format!("eq([0:{}], {state:#x})", self.bit_count))
    }
}

fn build_mask(bit_count: u32) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - bit_count)
}
