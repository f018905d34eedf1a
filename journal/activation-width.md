# The width of activations on the wire

## Problem

A row crosses each hop as `f32`. A 16-bit type would halve the bytes. Output must not depend on the placement, so the
narrow type would have to be rounded to after *every* layer, in the reference too. That is a new numerics version, and
a loss of precision on every model and every link. The question was what `f32` costs.

## Measurement

A throwaway patch rounded to bfloat16 in `encode_activations` and widened in `decode_activations` (`pipeline/link.rs`).
It rounded at hops only, so it shows the best case for speed, and its output was not compared with the reference. It was
never committed, because it gives wrong answers.

`testbed measure --peer --tokens 2000 --scenarios chat,decode-one,prefill` inside `testbed up`, three seeds, on an
8-core AMD EPYC VM, speculation off. Cells list the three runs in tokens/s.

| Links | Type | Chat, per session | Decode, one session | Prefill |
| --- | --- | --- | --- | --- |
| 1 and 10 Gbit/s: `moe` on the studio's six wired hosts with half their cores | `f32` | 11.8, 11.3, 13.3 | 40.0, 33.0, 42.0 | 807, 894, 856 |
| | 16 bits | 12.2, 13.2, 13.3 | 34.3, 35.6, 39.2 | 791, 570, 862 |
| Wi-Fi, 200 Mbit/s with 2% loss: `tiny` on `fleets/lossy-hop.toml` | `f32` | 11.8, 12.0, 12.2 | 28.4, 28.0, 32.6 | 410, 407, 399 |
| | 16 bits | 12.3, 12.4, 13.7 | 26.8, 27.9, 28.1 | 537, 541, 510 |

The wired runs alternated, each on a new cluster. The two Wi-Fi clusters ran at the same time on separate cores; their
longest stages had 37 and 36 layers.

- **Wired: no difference above the noise.** A row of `moe` is 3 kB, or 25 µs at 1 Gbit/s, in a token time of 25 ms. For a
  real model with 7,168 values it is 0.23 ms per hop, computed, in a token time that is longer still.
- **Wi-Fi: prefill gains 32%, chat 3% to 13%, decode nothing.** Decode waits for the link's delay, not its rate. Prompt
  chunks use TCP, whose rate at 2% loss is a small part of the link's.

## Decision

`f32` stays. Most chains are wired, and there the gain is nil.

The cost is larger than measured where a wide model must cross lossy Wi-Fi. At the 4 to 17 Mbit/s that TCP reaches on the
studio's laptops, a row of 28 kB limits prefill to between 17 and 74 tokens/s (computed), and 16 bits would double that.
Sending prompt chunks as redundant datagrams too would attack the larger factor without touching the numerics. It is not
built.
