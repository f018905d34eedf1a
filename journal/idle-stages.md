# Why a stage in a long chain is slower than its machine

## Question

At full size, stages compute one chat's token in 1,025 ms, where their measured read rates allow 670. One machine cannot show why: its stages share a memory bus, and its cores are never all idle.
Is the loss in waking threads after a second of idleness, in page tables for 21 GB, or in the hosts' other load? Four machines with five real-size layers each can tell these apart.
