//! Who can reach a listener, and what they need.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// Chat and status need no key, unless they come through a proxy. `Host` must name loopback.
    Loopback,
    /// Chat and status need a key.
    Network,
    /// As `Network`, with no administration routes.
    Shared,
}
