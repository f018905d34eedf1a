# Gossip and discovery

## The problem

Every node must know 1,000 members within 20 s, spend under 2 kB/s when idle, and evict no live node, on machines whose
CPUs are full and whose Wi-Fi loses packets.

## From existing tools

| Source | Taken | Left |
| --- | --- | --- |
| foca | A state machine without I/O, so that simulators run the shipped code | The crate. In a simulation of 1,000 joins it left 9-19 nodes incomplete after 600 s without a state exchange of our own, needed 14 s to declare a crash, and has no local health |
| memberlist | State exchange, local health, and treating a remote "dead" as "suspect" | Full state on a timer (every 180 s at this size), and a suspicion timeout of 12-72 s that must cover a round of gossip |
| swarm-discovery | Answering after a random delay, unless another node did | The crate: pairing and diagnosis need their own records and control over interfaces |
| exo | Nothing | Every node announces every 1-2.5 s, which at 1,000 nodes is hundreds of multicast packets a second to 1,000 listeners |

## Decisions

- **A bounded neighbor set instead of random targets.** With random targets, 1,000 nodes contact 1,000 new peers a second,
  and each is an ARP broadcast and a key agreement at both ends. The ring distances 1, 3, 9, … give 12 neighbors. In the
  simulator a change still reaches all 1,000 in 0.2 s. The random variant was rejected on this arithmetic, not built.
- **Only an accuser declares a death, and it keeps pinging.** The refutation then comes back in the answer, so the timeout
  need not cover gossip: a crash is known to all 1,000 in 8-10 s.
- **A checksum on every ping, and an exchange only when it differs.** An idle node sends 305 B/s at every size.

## What went wrong

**A gossip storm fed itself.** 1,000 nodes on 8 cores never converged, and 300 took 27.7 s to serve with 1,352 kB of gossip
each. Busy CPUs made round trips noisy, each node republished its link, and every update cost each member 1.9 kB and more
CPU. Rate-limiting those updates, slowing rumors from 100 ms to 800 ms while their queue is over half full, and the
faster key exchange of [transport.md](transport.md) gave 16.1 s and 396 kB. They were measured together.

**Overload still collapsed.** At 1,000 nodes on 8 cores, state exchanges and their handshakes took about a fifth of the CPU
time, one a second for each node however slow they were. With a pause of 16 times an exchange's own duration, and the
member map published half as often, membership converged 26.7 s after the last start, where it had not after two minutes (this run also had the check of deaths below).

**Slowing the probes of a node that hears nobody was wrong.** It is part of Lifeguard. The simulator's lone survivor of 60
nodes needed over two minutes to notice that it was alone. Now only the timeout grows.

**Two seconds of suspicion were not enough.** The rule was that a report of a death counts once the member has been suspect
locally for 2 s. After the change above, a cut-off switch declared more deaths, and at 1,000 and 3,000 nodes the simulator
showed the majority evicting its own members when the switch returned: one state exchange brought the suspicion, another
the death, and the refutation was stuck behind hundreds of others. Having every node ping before it accepts any death
would fix it, at 1,000 ARP lookups for each real death. Chosen: a death that arrives as a rumor, after its suspicion did,
is accepted; any other is checked with four pings. Eight seeds at 1,000 nodes then evicted nobody, and healing took
4.2-4.9 s.

**That check is probably incomplete.** In one of three real runs at 1,000 nodes, two live nodes of the majority were listed as
dead during the switch phase. 32 seeds of the simulator, which has no CPU limit, evicted nobody. Our guess is that the returning side
sends both the suspicion and the death as rumors, 2 s apart, while the refutation waits in a congested queue. If so, a node should
also check a death whenever its own rumor queue is congested. Neither the guess nor that change has been tested.

**A timed-out test connection is no firewall.** Under overload, a node reported its inbound port as blocked. It now does
so only if no member has ever connected to it.
