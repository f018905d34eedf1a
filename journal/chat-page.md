# A chat page that loses no text

## Problem

The page kept one conversation in memory and wrote it whole to `localStorage` at the start and the end of an answer. So
two tabs erased each other's turns, a deleted conversation came back, and a reload erased the text so far. The request
belonged to the view, so opening another conversation aborted it. "Incomplete" was a notice of the page, not a property of
the answer. At real size an answer takes ten minutes, and people meet all of these.

## Storage

Decided by reasoning; only the last option was built.

| Option | Why not |
| --- | --- |
| Merge on write in `localStorage` | It has no transactions across tabs, and its 5 MB hold few attachments |
| Conversations on the cluster | They would be on colleagues' disks |
| A service worker or Web Locks | A shared address is plain HTTP, where neither exists. Nor does `navigator.clipboard`. Loopback has them all, so the tests delete the last two |
| **IndexedDB, one transaction for each change** | |

The page renders only what is stored. Messages form a tree, so an edit, a regeneration or a retry that diverges adds a
version and removes nothing. An active answer names the one tab that may write it. Other tabs ping that tab and take over
after 3 s. Four answers stream at a time: a browser has six connections to a host for all its tabs.

Measured in Chromium on a machine with a load average of 75 on 32 cores, three loads each:

| Conversations | Turns of the open one, 1.5 kB each | Text shown | Markdown shown | Main thread at 10 tokens/s |
| --- | --- | --- | --- | --- |
| 50 | 20 | 0.6 to 1.2 s | 0.9 to 1.5 s | 18% |
| 500 | 200 | 1.5 to 2.2 s | 2.8 to 3.6 s | 40% |

## Retries

A retry repeats the request with its seed and its template date, which would otherwise change overnight. Continuing from
the received text would save the replay, but that text may tokenize differently, and the answer would not be the reference's.

A machine that falls asleep closes no connection. Waiting for two missed keep-alives took 21.5 s to fail over, with the
node stopped by `SIGSTOP`. Probing it after 3 s of silence takes 7.3 s. The page then sends its requests to another
origin and does not navigate there, because the history belongs to the origin.

Queue position 0 was taken to mean "next". It is sent on admission and while the model loads, which is why the page said
"You are next" for twenty minutes. Loading now has its own reason.

## Markdown

A JavaScript library needs either Node.js at `cargo install` or a committed bundle. So `pulldown-cmark` runs in the node and
returns a tree, which needs no sanitizer. Text that is not parsed yet is shown plain, so an outage hides nothing. The cost:
opening an old conversation sends its answers to the node.

The library alone did not fix `2*3*4`: CommonMark itself makes the 3 emphatic. It also drops the underscores of `__init__`,
a backslash of `\\server`, surplus table cells and link definitions, and renumbers lists. The conversion restores these from
source offsets, and a property test checks that every letter is output once.

## Weak points

An answer makes no progress while no tab is open. Ended sharing is named only to a page that has a request open then,
since the port closes; an idle page lists it as one cause of a lost connection. Only Chromium was tested, and by IP address:
no browser has resolved the `.local` name.
