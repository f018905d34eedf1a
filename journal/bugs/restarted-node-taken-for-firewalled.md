# A restarted node was taken for one behind a firewall

Status: the likely cause is removed. The failure showed in one of four runs on overloaded cores, which kept no node's log.

**Found by** the script `reloading_added_model_refuses_requests.py`, on loopback.

**How it showed.** A stage restarted, and its added model's chain was dropped with "it accepts no inbound connection". A request got 503.

**Cause, from the code.** A new process that has accepted no connection asks peers to dial back. It ignored whether they had succeeded, and looked only at its own count of connections. A dialer completes the handshake first,
so its reply can precede that count, and the node then announced a firewall until its next check. That was harmless until the leader began to [replace a blocked first stage](leader-behind-late-firewall.md) at once.

**Fix.** A round in which any peer reports a success blocks nothing.

**Cost.** None.

**Test.** `successful_dial_back_refutes_a_firewall_before_its_connection_is_counted` in crates/membership checks only that rule. No test provokes the race.
