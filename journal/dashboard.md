# The dashboard and the chat page

## Problem

The pages must be inside the binary, make no outside request, stay usable at 1,000 nodes, and show text from two
untrusted sources: node names and model output.

## Choices

These were decided by reasoning; no alternative was built.

- **No framework or bundler.** `cargo install` must work without Node.js, and a committed bundle cannot be reviewed. The
  pages are ES modules with JSDoc types, which `tsc` checks.
- **No HTML strings.** One function builds elements, and strings only become text nodes. A content security policy is the
  second barrier. For the same reason Markdown is rendered by a small parser of our own straight to DOM nodes, where a
  library would give HTML that then needs a sanitizer. An image becomes a link: fetching it would let a prompt injection
  send the conversation to another host.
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

`docs/images/dashboard.png` shows the status, plans and activity that the first node of the shaped studio reported after
five minutes of eight users, on one 8-core machine. The JSON was saved there and drawn by the page on another machine.

## Weak points

The plots cover only the requests that enter through the node that serves the page. Hops show the measurement from
before the chain was committed; each machine's access link is current.
