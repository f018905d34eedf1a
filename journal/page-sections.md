# Stored pages under any shares

A stored page had one encrypted part for each layer, and a file held consecutive layers. A member of a group has only some KV heads of each layer, and after a regrouping it needs others.

A page now has one **section** for each KV head of each layer. The section's number is authenticated with it, so bytes of another head cannot be restored. The options for files were compared by counting, for a stage of 20 layers with 8 KV heads:

| Option | Files for one page: a whole stage | A member of four | Valid under other shares |
| --- | --- | --- | --- |
| Keep layers, and add the share to the key | 1 | 1 | No |
| Consecutive sections, ordered by head | 8 | 2 | Yes |
| Consecutive sections, ordered by layer | 1 | 20 | Yes |
| **Equal runs of sections at a fixed stride** | 1 | 1 | Yes |

A store has at most 100,000 files, so the second and third options would have cut its capacity. A set without a fixed stride, such as the layers whose undivided attention a member has, takes several files.

Each section has 28 bytes of nonce and tag. That is 0.1% of a page of the `studio` shape, and about 5% of a segment of one row.
Latent KV is one section, which every member stores. A snapshot keeps one section for each layer, because a layer with a state is whole on one member or replicated.
