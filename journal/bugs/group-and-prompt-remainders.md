# Smaller differences between groups or shared prompts and their documents

Status: open at 92aaead9.

**Found by** a model-run test.

- **Leading whitespace is public.** If one key sends 200 bytes of whitespace and then a published text of 701, another key that sends the same finds 896 tokens cached. With an `x` before the text, it finds none of them.
  So a guess of that whitespace can be confirmed, as `security.md` now says.
- **A group outlives its placement.** `model set SOURCE` with the same model says that "the planner chooses the stages", and the group keeps serving, now with a standby. A later kill, `drain`, `memory` or `model set --sessions` replaced it and failed no stream.
- **Only the creator's command line changes groups.** With `--join`, `--placement` is ignored, and the warning recommends `model set`, which has no such option.
- **A refusal names the wrong cause.** `drain` and `leave` on a member say that "no node named" like it "is available", while it serves.
- **A group that names one node twice** is accepted by `up`, and only status then says that it is impossible.
