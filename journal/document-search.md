# Document search with clients' defaults

## The problem

Three of four uploads in Open WebUI failed with a bare 400, because its chunks of 1,000 characters can exceed MiniLM's 256 tokens. It shows no error's body, so a better message would not have helped.
LangChain sends token ids, which were refused. No cross-encoder could be loaded.

## A text beyond the model's length

Five documents of about 670 tokens came from the manual. Each had one fact planted in its last third, and one question asked for each fact. That is a small sample.

| Option | Right document first, by embedding | By reranking | Verdict |
| --- | --- | --- | --- |
| Refuse | | | The upload fails. Kept for `truncate: false` |
| Truncate, as Ollama and sentence-transformers do | 1 of 5 | 1 of 5 | It drops text silently. Kept for `truncate: true` |
| **Windows: their mean vector, or their best score** | 4 of 5 | 5 of 5 | The default. A text that fits has the same bits as before |

I first tested with one sentence after 1,000 tokens of a repeated other one, and it scored -9.8. Transformers gives -11.0 after only 180 such tokens, so the model misses it, not the windows.
In the five documents the fact scored -4.6 to -10.5, against 6 for a fact alone. Small chunks therefore still rank better.

## Token ids

OpenAI's protocol defines them as `cl100k_base`. A build script writes that vocabulary as two tables of 1 MB in all, so a node keeps no second tokenizer on its heap.
The ids become strings before the body is parsed, since LangChain sends up to 300,000 and a body may have 131,072 values.
vLLM reads ids as the model's own. Those end with BERT's separator, which is a stray continuation byte in `cl100k_base`, so they are refused. Without their boundary tokens they cannot be told apart.

## Cross-encoders

A cross-encoder is the embedding encoder with a second token type and a classifier, so it shares the lifecycle, the queue and the request path. A sequence states where its second text begins, since a query may contain `[SEP]`.

For 120 pairs of questions and paragraphs of the manual, the logits of ms-marco-MiniLM-L6-v2 differ from those of Transformers 5.17 by at most 5.7e-6.
With a long query, two of 30 differed by 0.1: Transformers gives the odd token of a truncated pair to the longer text. That is now the same.

Cohere's two Python clients and the `ExternalReranker` of Open WebUI 0.12.4 work unchanged. Open WebUI's whole server was not run.

| On one thread | 20 chunks of 1,000 characters | 200 chunks | The 200 as one text |
| --- | --- | --- | --- |
| Embeddings | 1.07 s | 9.4 s | 8.0 s |
| Reranking | 1.14 s | 10.3 s | |

A batch's embeddings had the priority of a prompt. They now run only while the node's stages have no work.
