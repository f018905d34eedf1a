# Computing only the lost layers again

## Problem

A stream that moves to a standby continued from the shortest prefix that any stage could restore, and every stage computed the rest. At full size, four lost layers without copies made 21 machines compute for 50 s.

## Options

Only the third was built.

| Input of the lost layers | Why not, or why |
| --- | --- |
| Output rows on disk, as further sections of a page | A row has 24 kB, and a layer's KV 4 kB. That doubles the writes of a stage with five layers, and deleting them needs the progress of every backup |
| Rows in memory, named by stream and position | No hashing, but a node that missed one chain of a stream could supply the row of a rejected draft |
| Rows in memory, named by the page key of their tokens | Exact under any placement, like a page. One hash and one copy for each row, within 0.5% of the stage's memory: about 2,700 rows at real size |

Each stage reports how many rows it has restored, and which output rows it has. The scheduler picks one range of layers and one end position, those that save the most rows of layers.
The chunks of that **replay** pass the other stages without computing. Without retained rows it starts at layer 0, and still spares the later stages.

## What needed care

- **One range for the whole replay.** Separate ranges for each position would save little more, and a skipped chunk could then overtake a computed one in a stage's queue. Now skipped chunks precede all others, and never enter it.
- **Speculative works are not retained.** A new branch may zero a page while a dropped work still runs on it, and the wrong row would get a valid name. A gap only moves the replay's start to an earlier stage.
- **Pages that a stage could not restore are zeroed.** Before, the scheduler freed and allocated them again, which did that. A replay keeps them, and their unused rows would have been stored with another scope's KV.
- **Reported rows are pinned,** since the streams that resume first would evict those of the others.

## Checks and gain

The pipeline's simulator loses machines with their latest pages or all of them, also first stages and members. Besides its default seeds, 120 seeds in each of four configurations were exact.
The gain in time was not measured. In the timed takeovers the copies were complete or one to three rows late, so replays saved nothing that shows.

## Limits

- The unit is a stage. A neighbor that adds a lost layer to its own computes its own again too.
- Without any copy, the rows are mostly gone. The stages before the lost one then compute everything, and the pause shrinks only by the later stages' share of the work.
- Models with a state, and a prompt without output whose first stage has no pages, compute all layers.
