# Sampling by Gumbel-max

## The problem

A draft is accepted only if it equals the sampled token. The earlier sampler looked up one uniform number in the cumulative distribution, so a small change of any earlier
token's probability moved all later boundaries. In a model-run study in PyTorch, SmolLM2-360M drafted for SmolLM2-1.7B with an acceptance of 0.72 at temperature 0.6 and 0.63 at 1.0.
With shared Gumbel noise it was 0.77 and 0.71, against upper bounds of 0.78 and 0.75. The change alters every seed's text, so it came with [another one](attention-16-bits.md) that does.

## Design

The noise of a token is a hash of the seed, the position and its id. Taking two logarithms for each of 150,000 tokens would cost milliseconds, so the sampler maximizes
`probability / e`, where `e = -ln(1 - u)`. Since `e > u`, a token with `probability <= u * best` cannot win, and that test is a vector of hashes and one multiplication.
Only the few others need a logarithm, from the portable `libm` crate in `f64`. A masked token has probability zero and never wins.

## Results

For 151,936 tokens on one busy core, six alternating runs: 145 to 150 µs before and 160 to 170 µs after without filters. With `top_k` or `top_p` there is no difference.

`crates/engine/tests/sampler.rs` applies a chi-squared test over positions and over seeds for each filter, checks that adjacent positions are independent, and requires
the theoretical minimum of agreement between two similar distributions.
