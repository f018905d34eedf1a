# The dashboard

## Problem

The pages must be inside the binary, make no outside request, stay usable at 1,000 nodes, and show text from two
untrusted sources: node names and model output.

## Choices

These were decided by reasoning; no alternative was built.

- **No framework or bundler.** `cargo install` must work without Node.js, and a committed bundle cannot be reviewed. The
  pages are ES modules with JSDoc types, which `tsc` checks.
- **No HTML strings.** One function builds elements, and strings only become text nodes. A content security policy is the
  second barrier. [The chat page](chat-page.md) has its own entry.
- **Polling.** The page fetches the documented JSON, so it needs no protocol of its own. The interval grows with the member
  count, and a hidden tab stops. Machines are listed 25 at a time and one chain is drawn in full, which keeps a status of
  1,000 nodes and 85 chains under 3,000 elements. A section is replaced only if it changed, so selection and focus survive.
- **The administration key travels in the link's fragment.** Trusting loopback would let every local user and every
  chat application administer the cluster. The key is printed only on a terminal.
- **Load progress is asked for.** It changes several times a second, too often for gossip or the committed state. A node
  that builds a status sends a datagram to at most 24 loading stages, and shows their replies in the next one.

## What the screenshots showed

Times to first token read `0.00654 s`, the layer bar's bare numbers explained nothing, and a hop that a repair had
committed without measuring was an arrow with no label. All passed the tests.

`docs/images/dashboard.png` shows the shaped studio after a minute of eight scripted users, with `synthetic:tiny` and a
development build on seven shared cores. Its speeds are no measurement.

## Where the status was wrong

| Shown | Cause | Fix |
| --- | --- | --- |
| A pause as "node-1 is absent" | The node's refusal reaches the leader before its gossip, so it was excluded like a lost node | The plan names the refusal's reason. Waiting for gossip would have delayed every such repair |
| A paused machine holds layers | Committed reasons follow after 2 s, and never without a leader | Gossip overrides them |
| A change of model as `repairing` | Any load after the first plan had that name | Only the successor of a broken chain has it |
| A download as "Waiting for a model" | Only the downloading node knew of it | It gossips its progress, in 100 steps |

A reload was first defined as a broken chain whose nodes are all alive. Killing a stage then showed `loading`, since gossip
takes seconds to declare a death. Now a stage must report that it loads.

## Weak points

The plots cover only the requests that enter through the node that serves the page, so a node without any hides them. Hops
show the measurement from before the chain was committed; each machine's access link is current. With several chains, the
warning before a pause lists all running requests, because the request list does not know their chains.
