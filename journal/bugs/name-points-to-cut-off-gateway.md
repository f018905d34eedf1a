# The link's name stayed on a gateway that could not serve

Id: s3-network-2. Status: fixed.

Found by a model-run test of networks in namespaces.

**Symptom.** The gateway that answered for the name had no path to the first stage. Every request through the link got 503,
without an end, while four other gateways served.

**Cause.** A gateway's rank depended on the cluster's condition, and not on its own paths.

**Fix.** Every 10 s a gateway connects to the first stages of up to three chains. If none answers, it ranks behind the others.

**A firewall before the link's port** kept the name too, and no machine can observe its own. The gateways therefore also connect to each other's port, and gossip their failures.
One that most others cannot reach ranks last, and status names it. A majority is required, so that one gateway with a broken path cannot demote the others.
Preferring the machine that ran `share` would instead put everyone's streams on a laptop.

**Cost.** Those handshakes, while a link exists. The name moves up to 20 s after the path has failed.

**Tests.** `departing_or_cut_off_gateway_answers_for_the_name_last` and
`gateway_is_cut_off_only_if_every_first_stage_is_unreachable`. `name_leaves_a_gateway_whose_firewall_drops_the_port` needs root.
