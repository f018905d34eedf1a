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

**A timed-out test connection is no firewall.** Under overload, a node reported its inbound port as blocked. It now does
so only if no member has ever connected to it.

## Live nodes reported dead after a switch returned

In one of three real runs at 1,000 nodes, the switch phase reported two live nodes of the majority as dead. 32 simulator seeds
evicted nobody. That run kept no log of deaths, so we cannot say which of the following two causes it had. Both were real.

**The check could blame the wrong phase.** The phase before it restarts 100 dead nodes, and ended when one random node listed them
all as alive. The switch phase then took any other node's "dead" for an eviction. At that moment 19 of 1,000 nodes still listed a
dead member, and in two runs of 300 nodes 30 and 7 did. A phase now ends when no node does. Every node also logs each death with its
evidence, and the testbed reads all logs, where it had sampled two nodes a second.

**The protocol did evict busy members.** The simulator lacked three things that overload brings: delay, the driver's pause between
state exchanges, and stalls during the healing. Delays of up to 0.3 s and a pause of 6 s evicted nobody in 15 seeds. Stalls of up to 3 s did,
although they never do without a partition. The returning side has declared hundreds of members dead, each report was checked with
four pings in 1.6 s, and one of so many members is always stalled. Seeds with a false death in the majority, with 6-10% cut off:

| | 100 nodes, stalls | 300 nodes, stalls, delay to 0.1 s | 300 nodes, delay to 0.8 s, 5% loss |
| --- | --- | --- | --- |
| Before | 14 of 60 | 8 of 20 | 5 of 16 |
| Our earlier guess: check every death while the rumor queue is congested | 10 of 60 | 9 of 20 | 2 of 16 |
| Distrust a reporter that was dead within the last minute | 3 of 60 | 2 of 20 | 0 of 16 |
| Distrust one that was suspect too, and ignore its reports | 1 of 120 | 0 of 20 | |
| Check for 4 s instead of 1.6 s | 0 of 120 | 1 of 20 | |
| That, and accept a rumor only 3.6 s after the suspicion | | 1 of 50 | 2 of 30 |
| That, and distrust a reporter that was dead | | 1 of 50 | 0 of 30 |
| **Check for 3.6 s; accept a rumor only 3.2 s after the accusation that it names** | 0 of 300 | 0 of 100 | 0 of 30 |

The guess was wrong: nearly all false deaths came from the check itself. Distrust has holes, since after a short cut the majority
never saw some reporters as dead, and its wider form delayed a real death from 9 to 30 s. With the longer check, what remained were
rumors. A node held a suspicion that a stall had caused, and a stale death from the other side happened to follow it. A random id that
ties a death to its accusation ends that. With that id and the old 2 s, one of 100 even splits still evicted a member that stalled just
as the halves rejoined; with 3.2 s, none of 200 did.

Of 400 further seeds, one still failed, for an instant. The *observer* had stalled for 3 s with the rumor of the death in its socket, just ahead of
the refutation, and counted its own stall as time that the member had had. A stall now restarts that time, and 400 seeds pass. The
regression test failed on 14 of 40 seeds before these changes.

**What it costs.** A node that misses a rumor learns of a death 2 s later than before. At 1,000 nodes a single death is known to all in
8.3-10.3 s in 14 of 18 trials, and otherwise in up to 14 s; in the one slow trial that we examined, two nodes were late. 100 deaths took 15.8-17.6 s
instead of 14.5 s. Spreading confirmed deaths as rumors gained nothing. Probing up to four neighbors a second while several are suspect
gave 15.1-15.4 s, but under overload it multiplied gossip by 2.5, since more probes find more stalls. So any refutation suspends it.
Repairs do not wait for gossip: the leader pings a broken chain's nodes itself.
