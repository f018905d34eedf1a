# Input as people type it

## Problem

The parsers had tests for letter case, white space and byte-order marks. Typing plausible mistakes at a running node
found faults of another kind: input that parsed, and then did harm.

| Input | What happened | Now |
| --- | --- | --- |
| `memory 48` | A budget of 48 bytes was stored, and service stopped | Refused: a number below a million needs a unit |
| `plan --fleet` with a huge file | It was read into memory, and had not ended after 60 s | Refused at 16 MiB |
| `model synth studio` | It wrote 25 GB in 60 s, and left them in a hidden temporary file when it was ended | Refused if the model exceeds the free space. The temporary file is `FILE.partial` |
| `model synth --output` with a directory or a device | Found only at the final rename, which root may do over a device | Refused first |
| `up --memory 48 GB`, `pause 2 h`, `chat hello there` | "unexpected argument" | The words are joined |
| `--context 32k`, `--listen localhost:7181` | "invalid digit", "invalid socket address syntax" | Accepted |
| `model set --context` | Limited by the model alone, while `up` also applied the limit of the pipeline's messages | One check for all commands |

## Options

- **Reading `48` as gigabytes** would be right most of the time, but scripts pass exact byte counts, and one number
  would then have two meanings with a threshold between them. A refusal has the threshold too, and no wrong result.
- **`32k` is 32,768, while `48G` is decimal.** Each follows the convention of its subject. The plan and status print the
  resulting number.
