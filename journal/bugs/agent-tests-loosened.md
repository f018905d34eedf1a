# Three tests with a real model were made easier

Id: KB45. Status: fixed.

Found by a model's review of the history of the tests, and checked by a model that wrote neither the tests nor the change.
With SmolLM3-3B and thinking on, OpenAI Agents repeated a call until its turn limit, and Vercel's SDK gave no answer. Those
two tests then turned thinking off and got a JSON result. The test of pydantic-ai's structured output got temperature 0.

**The repeated call is the model's own.** Both original tests still fail. Each SDK's second turn was sent greedily to a node,
and to Transformers with the same BF16 weights:

| Tool | Prompt tokens in both | First tokens of the reply |
| --- | --- | --- |
| OpenAI Agents', strict | 466 | Equal: reasoning, and the same call again |
| The same, not strict | 462 | The same |
| Vercel's | 455 | The whole reply is equal, and has the call twice |

The node writes the earlier call into the assistant's message, which this template would omit. That is not the cause:
Transformers also repeats the call with the template's own rendering, and with `<tool_response>` around the result.
So those two settings stay, and both tests pass with them. The scripted variants of the tests keep reasoning in the loop.

**Fix.** Temperature 0 is not needed, so pydantic-ai has its default settings again. That passed 300 of 300
runs with SmolLM2-135M, and 8 of 8 with SmolLM3-3B. Since a sample could still repeat its call until the context ends, the test has a seed.

**Cost.** No test has a real model that reasons in a tool loop.

**Test.** `test_pydantic_ai_returns_structured_output` in tests/clients/test_frameworks.py.
