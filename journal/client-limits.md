# One client must not stop the others

| Input | Before | After |
| --- | --- | --- |
| 300 idle connections under `ulimit -n 256` | The API and the chain stopped | Under 128 descriptors; both nodes serve |
| A script with 140 requests | Others got 429 | The script loses its newest request; another user is second in the queue |
| 1,000 bodies of 1.9 MB, `--memory 120M`, from about 60 MB resident | 2,018 MB at the peak, 1,653 MB afterwards, 144 connections reset | 126 MB and 72 MB, none reset |

## Memory

Growth of the resident size under 1,000 such bodies:

| Change | Growth |
| --- | --- |
| Read two large bodies at a time, and leave the rest in their sockets | 104 MB, with only 100 bodies |
| Parse on one thread, since glibc keeps the peak of every blocking thread that has parsed | 75 MB: 21 MB for one parse, and 54 kB for each connection |
| Derive the number of connections from the budget | 41 MB |

Some runs showed 40 to 50 MB more. That disappeared under a budget that the model fills, so it was probably the idle speed measurement,
which uses the free part of the budget.

`[[0],[0],…]` parses into far more memory than its text, so values are counted before parsing. A body that is one word of 1.9 MB took
65 MB, most of it in the tokenizer's list of symbols.

## Wrong guesses

- Discarding a refused body for 2 s. On a busy machine the client was still writing, and saw a broken pipe instead of the 429. The
  discard now ends after 5 s without data.
- Evicting any connection after 250 ms without a request. That closed new connections whose header was late, which no client retries.
- Giving every connection seconds instead. Refused connections then filled the table, and another user's chat took 14 s. Used
  connections are now evicted after 250 ms and new ones after seconds; that chat takes 6 s on an overloaded machine, since it waits
  behind the 1,000 in the accept queue.

A fixed cap for each user in the queue was not chosen: two scripts would fill it again, and a lone batch job could not use all of it.
