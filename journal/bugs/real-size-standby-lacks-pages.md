# A real-size takeover did not continue two long answers

Status: open, and not traced. No stream failed in the 90 s that were observed.

**How it showed.** Three nodes served `synthetic:studio,layers=2` with `--sessions 2 --context 32768`. Two users had 30,000 tokens each. The spare was stopped three times for 8 s, its files were dropped
from the page cache, and the last stage lost power. The standby served after 18.2 s, and no token came within 90 s. The spare never reached a stream's last page, so it probably computed the rest again.

**Evidence.** When the prefills ended, a minute before the loss, the spare had 328 MiB of the stages' 489 MiB of pages. Builds and tests shared its disk.
With 5,000 tokens and eight experts, the same steps gave a gap of 6.0 s, and the spare copied 79 MiB within 1.5 s. With real-size layers and prompts of 1,500 tokens, it kept up to 500 MiB.

**What to do.** Repeat the run with `LAYERPOOL_LOG=layerpool_page_store=trace`. Either copies stop in long sessions, or cold reads exceed the restore's timeout.
A file that a copy skips for lack of room is not listed again, and status counts only shards as missing.
