# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Figures here are those of
the day; `docs/` has the current ones.

## Foundations

- [What was taken from existing tools, and what was not](prior-art.md)
- [The baseline](baseline.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Groups on separate machines](groups-measured.md)
- [Why a stage in a long chain is slower than its machine](idle-stages.md)
- [How the members of a group work together](group-execution.md)
- [The fixed cost of an exchange](group-speed.md)
- [What an independent check of the finished code found](independent-check.md)
- [Changed tests of the fixes after aaf55d4e, and their second readers](changed-tests.md)

## Arithmetic and engine

- [One algorithm for every instruction set](kernels-lanes.md)
- [Matrix products](kernels-matrix.md)
- [Several streams of weights on Zen 3](kernels-streams.md)
- [Tuning whole layers](kernels-whole-layers.md)
- [Matrix products of real-size layers](kernels-real-size.md)
- [Sums of terms that any group computes with equal bits](exact-terms.md)
- [Passes of a few rows on eight threads](short-passes.md)
- [IQ1 to IQ3 and MXFP4](kernels-codebooks.md)
- [Attention and the KV cache](kernels-attention.md)
- [8-bit attention for distant positions](attention-precision.md)
- [Attention at long contexts](attention-long-context.md)
- [One copy of DeepSeek's compressed KV](attention-latent-cache.md)
- [The compute pool](engine-pool.md)
- [The forward pass: phases, prefetching and memory](engine-decode.md)
- [Why `moe` decodes below three quarters of its roofline](decode-roofline.md)
- [16-bit attention at every position](attention-16-bits.md)
- [Sampling by Gumbel-max](gumbel-max.md)
- [Sparse attention for GLM-5.3](sparse-attention.md)
- [gpt-oss: windows, sinks and Harmony](gpt-oss.md)
- [DeepSeek V4](deepseek-v4.md)
- [Rooflines of GLM-5.3, gpt-oss and DeepSeek V4](real-shape-rooflines.md)
- [The cache level of prefetches](prefetch-level.md)
- [A cache of experts over verified shards](expert-cache.md)
- [Session state and snapshots](session-state.md)

## Models

- [One description for every model format](model-formats.md)
- [The checkpoints of Kimi K2 to K2.7](kimi-checkpoints.md)
- [Omitted keys, and changing a stored model's metadata](model-defaults.md)
- [Verifying and transferring a hub's files](hub-transfers.md)
- [Synthetic models that behave like real ones](synthetic-models.md)
- [Tokenizer, chat templates and output parsing](tokenizer-and-chat.md)
- [The model crate's split, and a metadata format that can grow](metadata-format.md)
- [Only a command selects the model](model-selection.md)
- [One syntax tree for the grammar and the parser](call-syntax.md)

## Pipeline

- [Keeping a chain's stages in step](ring-protocol.md)
- [KV pages on disk](page-store.md)
- [Stored pages under any shares](page-sections.md)
- [Streams that outlast an outage](resumed-streams.md)
- [Fault runs before streams could outlast an outage](fault-runs.md)
- [Batching and prompt chunks](batching.md)
- [Prompts in the background](background-prefill.md)
- [Where prompts get time](prompt-time-share.md)
- [Prompt arithmetic inside a decode row's memory stalls](interleaving.md)
- [A chain in virtual time, and the scheduling policy that it selected](chain-simulation.md)
- [Waiting between tokens, and why a layer was slower in a chain](waiting.md)
- [Decode frames on lossy hops](lossy-hops.md)
- [Speculative decoding from n-grams](speculation.md)
- [The width of activations on the wire](activation-width.md)
- [Admission by the pages in use](admission.md)
- [Crowds and overload](overload.md)
- [Long prompts in a long chain](long-prompts.md)
- [Queues in a chain that mostly idles](slow-stages.md)
- [Several works of one session in flight](pipelined-drafts.md)
- [Draft models](draft-models.md)
- [Drafts in a chain that is already busy](loaded-chains.md)
- [Drafts at full size](drafts-at-full-size.md)
- [Drafts from a model's own prediction layer](prediction-layers.md)
- [One lease for each stream](stream-leases.md)
- [Streams that move to another chain](moved-streams.md)
- [Routing by observed speed](routing-by-speed.md)

## Placement and shards

- [Measuring a node's compute speed](compute-speed.md)
- [Predicting the main number](cost-model.md)
- [Planning by the busiest stage](busiest-stage.md)
- [Predictions for real-size layers and observed traffic](real-size-predictions.md)
- [When the planner forms groups, and when it gives them up](group-planning.md)
- [Chains for many sessions on large fleets](large-fleets.md)
- [The one change that would help most](best-change.md)
- [Placement on real processes and in simulation](placement-runs.md)
- [The search for subset, order and cuts](placement-search.md)
- [When to replan](replan-policy.md)
- [One objective for every change of plan](expected-tokens.md)
- [A machine whose owner keeps it busy](busy-owner.md)
- [Repairs and second copies](repair.md)
- [Slots that did not return](lost-slots.md)
- [Shard storage and transfer](shard-transfer.md)
- [Which terms a share has](shares-of-a-layer.md)
- [Fetching and storing only a share](shard-slices.md)

## Plans

- [Consensus: a small Raft of our own, with no log](consensus.md)
- [Plan lifecycle: acting on failures quickly without replanning needlessly](plan-lifecycle.md)
- [One lifecycle for every model](one-lifecycle.md)
- [Consensus under lasting faults, and under mutation](consensus-mutations.md)
- [Waiting for a stage or replacing it](wait-or-replace.md)
- [Paths that pass pings and nothing else](failed-paths.md)
- [One disk accounting, and plans that cannot loop](disk-accounting.md)
- [Simulating the control plane](simulation.md)
- [The CPU time of an idle node](idle-cpu.md)
- [Standby chains](standby-chains.md)
- [Groups under faults](group-faults.md)
- [The gap of a takeover](takeover-gap.md)
- [Plans with experts on disk](paged-plans.md)
- [Computing only the lost layers again](replayed-rows.md)
- [Speed that is observed while serving](observed-speed.md)
- [Chains on demand](chains-on-demand.md)
- [One failure after another](churn.md)
- [One epoch never names two plans](epochs.md)
- [One migration](migration.md)
- [Upgrades](upgrades.md)

## Network

- [Transport and identity](transport.md)
- [Bulk data over Wi-Fi](wireless-transport.md)
- [Gossip and discovery](gossip.md)
- [Link probing](link-probing.md)
- [1,000 nodes, and what would break at 10,000](scale.md)
- [Runs from 14 to 10,000 nodes](scale-runs.md)
- [Replicas with real-size layers on 100 machines](real-size-replicas.md)
- [Spares, pages and shards of replicas](replica-repairs.md)
- [Power losses and a mass death at 1,000 nodes](thousand-nodes.md)

## Users

- [The HTTP edge: ending streams, slow clients and long waits](http-edge.md)
- [Three protocols, and histories that templates refuse](protocols-and-histories.md)
- [Constrained decoding](constrained-decoding.md)
- [The dashboard](dashboard.md)
- [A chat page that loses no text](chat-page.md)
- [Pause, drain and changes of model](owner-controls.md)
- [Keys, cache scopes, and revocation on a full disk](keys.md)
- [Shared prompts](shared-prompts.md)
- [No client gives up on a working request](client-timeouts.md)
- [Why is it slow?](why-slow.md)
- [Document search with clients' defaults](document-search.md)
- [Jobs: background responses, files and batches](jobs.md)
- [One address and one request list for the cluster](sharing.md)
- [One client must not stop the others](client-limits.md)
- [Response times at `55df319`](response-times.md)
- [Input as people type it](input.md)
- [macOS and Windows without such a machine](other-systems.md)
- [A command that exits with 0 is durable](durable-commands.md)
- [The fields of the current SDKs](sdk-fields.md)
- [Images and documents in chats](images.md)
- [The layout of a PDF's text: positions instead of structure](pdf-layout.md)
- [Added models and embeddings](added-models.md)
- [One worker without I/O for every model](one-worker.md)

## Testing

- [The testbed: cleanup, shaping and traffic](testbed.md)
- [A fair benchmark, against llama.cpp and at real size](benchmark.md)
- [Workloads on scaled-down models](scaled-workloads.md)
- [Speed at 1/100 scale](scaled-performance.md)
- [Checking the promises on real processes](fault-checks.md)
- [Mutation tests of the prefix cache and of memory accounting](mutation-tests.md)
- [The commits and runs behind the manual's figures](documented-runs.md)
- [Twelve contradictions in the manual](manual-contradictions.md)
- [What belongs in the manual](manual.md)
- [The time of CI](continuous-integration.md)
- [A benchmark that can show the gain of drafts](chat-benchmark.md)
- [An independent check of selections, upgrades, admission and standbys](independent-check-of-standbys.md)
- [An independent check of drafts, session state, images and upgrades](independent-check-of-drafts-and-state.md)
- [An independent check of added models and of the tuned scheduler and kernels](independent-check-of-added-models-and-tuning.md)
- [An independent check of groups, experts on disk and jobs](independent-check-of-groups-experts-and-jobs.md)

## Bugs

The bugs are [indexed by cause](bugs/README.md). Each file says who found one bug, how it showed, its cause, the fix and its cost, and the test. Its second paragraph has the status. [Their cost in speed](cost-of-fixes.md) was measured together.
