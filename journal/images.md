# Images and documents in chats

An image or a PDF in a chat got a 400. Three properties had to survive: cached KV is named by content, decode rows never
wait long, and a node's memory is bounded. Times are from a busy 32-core AMD EPYC (Zen 5) machine, on exclusive cores.

## An image's identity

The prefix cache, page keys, snapshots, retry drafts and routing estimates are all functions of the prompt's tokens, and
two images have the same tokens.

| Option | Outcome |
| --- | --- |
| A list of hashes beside the tokens | Not built. Every cache must remember to use it, and one that forgets gives a wrong answer silently |
| 31 bits of the hash as each image token | Not built. A prefix can end after the image's first row, which then rests on 31 bits. Captioning 100,000 images against 200 cached ones would share a wrong row with a probability of 1% |
| **13 bits above the id, from four tokens before the image** | The first row rests on 65 bits. No cache changed. Code that forgets the mask gets a token outside the vocabulary, which is an error |

The first version gave every model's tokens 19 bits. An existing test serves a vocabulary of 720,896, so a flag now marks the tagged tokens, and only vision models have a limit.

The hash covers the file, the plan of its tiles and `PIXEL_VERSION`, so a follow-up needs no decoding. A golden test says when that version must change.

A model with state resumes only at page boundaries, and after a short question the last boundary is inside the image.
The first stage therefore keeps the last 64 encoded rows of 16 recent tiles.

## Getting pixels to the first stage

SmolVLM makes 13 tiles of a photograph: 10 MB of pixels, against 4 MB for a message and 20 MB for a chain's whole queue.
Sending files with the request would repeat every image in every turn. Instead the first stage asks for one tile when its rows are due,
over the request's connection. That also serves preemption and standby chains with no further code. The cost is a second decoding, after the one that validates the file.

## The encoder

- The tower's tensors are in the embedding shard, so the planner, the store and standbys needed no change. A last stage with a prediction layer
  holds that shard too, and wastes the tower's memory.
- A background coroutine, as for prompts, was rejected: those form a stack, so a tile would suspend other prompts for seconds. A pass is instead
  a cursor over (layer, phase, 48 rows per thread), and gets as much time as the stages' steps took.
- Keys and transposed values are packed as `f32` matrices, so attention uses the weights' kernel. The decoder's kernels need head widths that are multiples of 16, and Qwen's is 72.
- Qwen's three RoPE positions travel in each activation row as lags behind its index, so frames and pages are unchanged.

The largest error among the ten most likely tokens' log-probabilities, over 12 greedy tokens, against Transformers 5.27 in `f32`
(`crates/model/tools/compare_encoders.py`; one run each, four cores):

| Model | Prompt tokens | Error | Reference | Transformers |
| --- | --- | --- | --- | --- |
| SmolVLM-256M, real weights | 344 | 0.0046 | 5.2 s | 9.5 s |
| SmolVLM-256M, real weights | 874 | 0.0035 | 12.6 s | 26.3 s |
| Idefics3, random, eight orientations | 122 to 514 | 0.0091 | | |
| Qwen3.5, random, safetensors and `mmproj` | 111 to 1,053 | 0.0001 | | |

Qwen3.5's real weights were not available and are untested. The comparison found one defect: the reference applied the lags to
prompt rows only. Its first token had an error of 0.0001, and later ones up to 1.0.

## Decoders

- `image` decodes PNG and WebP. Its JPEG path selects SIMD code by CPU and fills in a truncated file, so `zune-jpeg` is called directly, scalar and strict.
- Its filters call the platform's sine, so scaling is our own 80 lines, with Pillow's fixed-point arithmetic.
- For PDFs, `pdf-extract` is one call, but has 100 lines that panic or unwrap. `hayro-interpret` is actively maintained and handles Type 3 and
  CJK fonts, but yields only positioned glyphs, which [we join](#the-text-of-a-pdf).
- The decoders grew the debug executable from 46 to 60 MB, and a test of the fixed overhead began to fail at 68.4 to 73 MB, because half of
  that peak is mapped code. Building a vocabulary's table after its merges lowered the other half too little (70.2 MB in one run).
  Most of that code runs only at the start, so a node now unmaps it before it reads a model.

## The text of a PDF

The order and the tables of this section were [replaced by positions](pdf-layout.md).

The first version [lost structure silently](bugs/pdf-text-loses-structure.md). PDFium and Poppler do this job, but each is a C++ library that every machine would need.

- **Order.** Lines keep their drawing order, since sorting a page by position interleaves its columns. Only a line with right-to-left letters is sorted, and `unicode-bidi` reorders it, glyph by glyph so that ligatures stay intact.
  `ActualText` replaces shaped glyphs.
- **Fields and comments** come from their values, and go into the nearest line. A check box's appearance is a drawing, and a field's can be missing.
- **Tables** are consecutive lines whose cells form columns. They get tabs, since a list or a formula that is mistaken for a table then still reads well. Dot leaders first became 30 columns.
- **Damage.** `hayro` ignores zlib's checksum, and skips missing objects and syntax errors. A pass before it checks the streams, fonts and objects that a page uses.

On 27 PDFs from Debian's documentation packages (TeX, ReportLab and others, up to 272 pages), no intact file was refused as damaged. The share of PDFium's words that our text has
rose from 16% to 92% for the Arabic one, and stayed at 98% or more for the others. Glyphs without a Unicode mapping are U+FFFD. 236 pages take 0.61 s in the development build; the earlier release build took 0.18 s.

Sixteen random bytes were overwritten, 100 times in each file:

| File | Other text without an error, before | Now | Refused now |
| --- | --- | --- | --- |
| A ReportLab form | 21 | 5 | 19 |
| An Arabic manual | 35 | 1 | 35 |
| A TeX specification | 61 | 0 | 94 |
| A Hebrew chart | 43 | 0 | 49 |

Most of the rest hit uncompressed objects, which have no checksum; one hit an object stream, which is not checked. Wrong guess: a font's program does not matter if the font has a `ToUnicode` map. That left 29 changed texts in the TeX file.
