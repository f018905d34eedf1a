# A real-size takeover did not continue two long answers

Status: both likely causes are fixed, but the run has not been repeated since. No stream failed in the 90 s that were observed.

**How it showed.** Three nodes served `synthetic:studio,layers=2` with `--sessions 2 --context 32768`. Two users had 30,000 tokens each. The spare was stopped three times for 8 s, its files were dropped
from the page cache, and the last stage lost power. The standby served after 18.2 s, and no token came within 90 s. The spare never reached a stream's last page, so it probably computed the rest again.

**Evidence.** When the prefills ended, a minute before the loss, the spare had 328 MiB of the stages' 489 MiB of pages. Builds and tests shared its disk.
With 5,000 tokens and eight experts, the same steps gave a gap of 6.0 s, and the spare copied 79 MiB within 1.5 s. With real-size layers and prompts of 1,500 tokens, it kept up to 500 MiB.

**Likely causes.** Pages take at most half of the free space, which was not recorded. A backup [never copied the pages that it had skipped, and a new chain gave up its reads too early](new-chain-abandons-page-reads.md).
With 45 GB free and neither fix, two later runs of the same steps continued after 19.8 and 20.0 s, and their restores took 0.3 s. That points to the first cause.

**What to do.** Repeat the run with `LAYERPOOL_LOG=layerpool_page_store=trace`, also with a spare whose disk is full during the prefills.
