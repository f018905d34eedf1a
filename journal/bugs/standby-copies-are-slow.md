# Standbys take minutes to become ready again

Status: open. No test has it.

**Found by** the takeover on 20 machines, at d246150f.

**How it showed.** A killed machine returned, and so did its chain. Six of 20 standbys then lacked shards for up to 8 minutes, in an idle cluster. One machine fetched 4.36 GB in each 2 minutes.

**Cause.** Copies take a fifth of the link even while nothing else uses it, which explains that rate. Why the shards were missing was not traced. Probably the takeover's own standbys had displaced them from the full disks.

**Effect.** A second loss in that time waits for the transfer, at the link's full rate.
