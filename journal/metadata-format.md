# The model crate's split, and a metadata format that can grow

**Problem.** One crate held file formats, hubs, tokenizers, templates and grammars, so the engine depended on an HTTP client and a template engine. The metadata shard was a
postcard record, which is positional. Nine later fields lived in a JSON extension, each with `serde(skip)`, a getter and a setter, and decoding replaced some stored values
with guesses. Every new architecture would have added to that.

## Crates

`tokenizer` is below `model`, `grammar` and `chat`, and `hub` is above `model`. The engine's dependency tree went from 179 packages to 101.

Wrong guess: `grammar` could depend on `chat`, which knew the formats of calls. The engine applies grammars, so that would have kept the template engine below it. The table of
formats moved into `grammar`.

## Encoding

| Option | Result |
| --- | --- |
| JSON | Its keys are strings, and the header's map has `ShardKey::Layer(n)` |
| MessagePack with names throughout | By calculation, 17 bytes of names for each merge of about 11 bytes |
| **MessagePack with names, then the two vocabulary tables in postcard** | Chosen. A new field with a default changes no other model's hash, and an unknown field is refused |

## Stored shards

The model's hash covers the shard's bytes, and the committed plan names that hash.

| Option | Result |
| --- | --- |
| Convert the shard at an upgrade, and rewrite the hash in the committed state | Rejected. A node that lacks the shard would derive another state under the same version |
| Require `model set` after the upgrade | Rejected. Every cluster would stop |
| **Keep format 1 readable, in one frozen file** | Chosen. It is also writable, because a source did not store its own shard: the file offers each encoding, and the manifest's hash selects one |

The frozen types convert to the live ones by field name, so they need no edit when the live ones grow. A test holds the hashes that two releases gave the same four models.

Decoding no longer corrects a gating function or a rotation that the first release may have assumed. It refuses the shard, and names `model set`. Other
[assumed values](bugs/former-defaults.md) leave no trace in the shard.
