# Which terms a share has

A group runs at the pace of its slowest member, so each block must divide evenly among 2 to 8 members with any shares. The `studio` shape has 8 KV heads, and
experts of 1,536 hidden units. A K-quant's block has 256 columns, so such an expert has only six terms, and one in Q8_0 has twelve.

All figures in the two tables are calculated, and none is timed. Each is the largest member's work divided by the mean, for equal shares.

## Experts

The columns for one token are means over 20,000 uniform draws of 8 of 139 experts.

| Members | Whole experts | The same terms of every expert: 6 terms | 12 terms | **Bounds rounded for each expert:** 6 terms | 12 terms |
| --- | --- | --- | --- | --- | --- |
| 2 | 1.26 | 1.00 | 1.00 | 1.00 | 1.00 |
| 3 | 1.51 | 1.00 | 1.00 | 1.00 | 1.00 |
| 4 | 1.75 | 1.33 | 1.00 | 1.09 | 1.00 |
| 5 | 1.95 | 1.67 | 1.25 | 1.16 | 1.09 |
| 6 | 2.15 | 1.00 | 1.00 | 1.00 | 1.00 |
| 8 | 2.54 | 1.33 | 1.33 | 1.22 | 1.09 |

The chosen rule takes the share's range of all `terms x experts`, adds another offset for each expert to both bounds, and divides by the number of experts.
By Hermite's identity the member then has exactly as many terms as that range, so the planner computes its memory without a loop over experts, and
memory and long prompts balance to one term. Offsets are in bit-reversed order, since a router that selects groups of consecutive experts would otherwise favor one member.

The first proposal stored each term as a matrix of its own, so that the kernels would see only equal shapes. The held columns of an expert are one ordinary matrix instead:
the kernel then rounds all of an expert's terms in one pass, and a whole share has the same bytes as before.

## Attention

| Members | By KV heads | **By query heads,** in 48 terms | KV of all members, to that of one machine |
| --- | --- | --- | --- |
| 2, 4, 8 | 1.00 | 1.00 | 1.00 |
| 3 | 1.12 | 1.00 | 1.25 |
| 5 | 1.25 | 1.04 | 1.50 |
| 6 | 1.50 | 1.00 | 1.50 |

Attention's matrices are 40% of what a token reads, and models with two or four KV heads would not divide at all. The cost is that two members both compute and hold a KV head whose queries they divide.
A planner avoids that with shares that are multiples of a KV head.

Recurrent, windowed and compressed attention, and a norm over all heads, are whole on one member. That member changes with the layer, by the golden ratio, so that memory follows the shares.
The other members wait during such a block. Its terms are already defined, so dividing it later changes no bits.

## Memory

The profile has four groups of tensors for each layer, each with its number of parts. A test compares the result with real layouts under random shares: KV and states are equal, and weights differ by padding alone.
A member is charged the scratch memory of a whole stage, which bounds its own.

A first version added the table of each expert's terms, about 1 kB, to a layer's resident bytes. A chain that an earlier release had stored would then have failed the check of its weights after an upgrade.
