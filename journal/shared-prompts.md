# Shared prompts

## The problem

Cache scopes keep one person from confirming another's text, and so each of 24 keys computed one system prompt of 4,000 tokens again: 17 times the tokens of one key.
Claude Code missed even its own cache, because its `metadata.user_id` has a new `session_id` for each conversation.

## What crosses scopes

| Option | Verdict |
| --- | --- |
| One scope for all keys, as an opt-in | Rejected: everybody's questions become guessable |
| Share a prefix once several scopes have sent it | Rejected: a guesser with two keys supplies the second sender |
| Copy the published pages into each scope | Rejected without building it: forty copies in memory and on disk, and a new path between page keys |
| Tag the tokens after the text with the scope, as images are tagged | Rejected: a token has few spare bits, so a short suffix would have a weak key |
| **Change the scope inside the chain of page keys** | Built |

The root key of such a request derives from a public scope and carries a count of pages. When the count reaches zero, `derive_child` mixes the private scope in.
Every lookup, restore, segment and checkpoint already folded `derive_child` over the tokens, so none of them changed. The prefix tree needed one filter, since a public page has children of many scopes.
A public page records neither the conversation nor the prompt hash of the session that computed it. The first would have leaked through routing.

Clients of a link without a salt find stored pages only through checkpoints, so the end of the public pages is one. A model with state gets a snapshot there.

## Which tokens are public

My first idea was to find the text in the request's tokens, and to share everything before its end. That leaks, since a template may print the caller's tools or variables first.
So the public tokens are rendered apart from the request, from the text and a closed set of settings: the day, the thinking switch, whether there are tools, and two levels from a fixed list.
Two renderings with different placeholders give the common prefix. Eight tokens of margin cover merges with the next text, and the rest is rounded down to pages.
A request shares all of them or none, so each setting has one boundary and one snapshot, and a node caches only a length and a hash.

A request's text is never normalized, since publishing must change no answer. Another spelling, with CRLF or a byte-order mark, is another public prefix.

**The miss:** behind a template that prints tools first, a request with tools shares nothing. Its KV depends on those tools, so only publishing the tools too could help.

## Storage and computation

The text is a row of the committed state, compressed. A delta carries only changed rows, so it travels once. Each commit rewrites the whole state on disk, however, and a message for a firewalled
voter must fit 1 MB, which gives the limit of 512 KiB. A content-addressed file would have had no such limit, and would have needed its own copies, repair and merge. Removals remain as rows, and the later command wins a merge.

Each first stage sends `flex` requests to its own chain, through a router that lists only that chain. There is no record of what is computed: `prompt list` asks each chain for the estimate that routing uses.
The task ends when its chain drains, breaks or has an exiting node. Otherwise its lease would delay Ctrl-C for the length of the prompt.

## Measurements

24 simultaneous requests with a question of 60 tokens, on three one-thread nodes over loopback, with the dev profile on four cores. One run each. Three answers of each row were compared with the reference, and were equal.

| Model and system prompt | Callers | Computed tokens | First token, median | Slowest |
| --- | --- | --- | --- | --- |
| `moe,layers=18`, 4,000 | One key | 5,743 | 3.7 s | 5.2 s |
| | 24 keys, not published | 98,127 | 32.3 s | 53.0 s |
| | 24 keys, directly after `prompt add` | 6,872 | 4.1 s | 5.5 s |
| | 24 keys, once it is computed | 3,397 | 2.2 s | 3.2 s |
| `sparse,layers=12`, 32,000 | One key | 33,728 | 8.0 s | 9.0 s |
| | 24 keys, directly after `prompt add` | 34,840 | 9.8 s | 11.1 s |
| | 24 keys, once it is computed | 3,925 | 1.5 s | 2.8 s |

`prompt add` took 0.14 s at both sizes, and `prompt list` 0.01 and 0.03 s. The tokens beyond the questions are the text's last page, which each request computes.
A draft model shares the public pages too, and computes them at their first use.

| Further check | Result |
| --- | --- |
| 727 kB of prose on 24 nodes | It took 271 kB of the limit. `prompt add` needed 0.26 s, and `keys create` 0.13 s afterward against 0.11 s before |
| A prompt of 32,000 tokens is being computed | `model set` took 2.9 s, `drain` 3.9 s and a short chat 0.14 s |
| SmolLM2's tokenizer and template | 640 of 685 tokens were cached, also with tools, and with text that continues the last word |
| Claude Code 2.1.361, a second conversation | 13,914 of 14,891 tokens were cached |
