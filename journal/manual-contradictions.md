# Twelve contradictions in the manual

Id: X1 to X12. A model found them while it listed the promises, and another checked each against the code. No behaviour changed for these entries.
Where the stronger statement is not kept, the row says why.

| Id | The two statements | What the code does | Decision |
| --- | --- | --- | --- |
| X1 | Memory exceeds the budget by 30 MB; by 64 MiB or more | Both, under different loads | The two pages have the same conditions. See [grammars](bugs/grammar-memory-unbudgeted.md) and [tokenizers](bugs/tokenizer-memory-unbudgeted.md) |
| X2 | No request is silent for 120 s, and only a dead node breaks a connection; a whole response is silent for 240 s and can then break | The checker of the first sends only streams | The guarantee names both. A status line sent earlier would turn more failures from an HTTP error into a broken connection, and after a 200 no other signal is left |
| X3 | Recovery takes 90 s; waits last 120 s, 255 s or a Wi-Fi transfer | The checker's 90 s start when it has undone the fault. The waits of 120 s run while a node is absent or stalled. 255 s follow only repeated failures | The guarantee says when the time starts, and lists the backoff. No fixed time can cover the transfer of any model, so it names the checker's |
| X4 | `/health` is 200 while a complete chain serves; 503 for a slow chain that takes requests | A failed path, which delivers under 400 kbit/s, marks the chain as broken | 503 stays: a load balancer should prefer any other server, and monitoring should alert. Both pages say so |
| X5 | An epoch never stands for two plans; a sole voter's old copy repeats epochs | Epochs now jump after such a start, unless the copy cannot be recognised | The stronger one holds, but for that [open bug](bugs/single-machine-copy-repeats-epoch.md), which the guarantee now names |
| X6 | `dead` takes about 8 s at 1,000 nodes; a stall of 3 s suffices | Suspicion takes 1.2 + 6.6 s. Another node's verdict is checked for 3.6 s, and a healed partition brings many false ones | The stronger one holds without a partition. Both pages name the exception |
| X7 | Penalties count generated tokens; the repetition penalty includes the prompt | The latter, as in Transformers and llama.cpp | The engine's page is corrected |
| X8 | Busy cores cause no replan; layers leave a busy machine | `soak` loads all wired machines equally, so no plan is better. A move needs a gain of 20% | Both hold, and the pages say what separates them |
| X9 | Tools work with any template; they are refused without tool support | No such refusal is left; see `template_without_tools_gets_them_in_the_format_of_its_family` | The stronger one is kept |
| X10 | `drain` frees memory once others have loaded; streams finish first, and pages are copied | The old chain keeps its memory until its streams end. The command then waits up to two minutes for page copies | The command's row says so. Freeing earlier would fail streams, which `drain` promises not to do and `pause` offers |
| X11 | Only pairing needs multicast; so does the `.local` name | Discovery, pairing and the name are all mDNS | The remedy lists all three, with the alternatives |
| X12 | A repair may use any node; not one on battery, or one that refused | A repair ignores only the penalty limits | The page says so. The exclusions are promises to a laptop's owner, and what keeps failing plans from looping |
