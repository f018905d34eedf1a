# The one change that would help most

## Problem

An owner who finds the chats slow could not learn what to buy. Rules such as "wire the slowest link" are often wrong: the machine may be a spare, or the planner may move around it.

## Design

Each of about eight candidates changes a copy of the pool, which the usual search then plans. So the advice agrees with the planner by construction, including groups and experts on disk.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Ranking | The cheapest kind with 60% of the best gain | The gain alone: a copy of the fastest machine nearly always wins. Prices: we know none |
| The baseline of a purchase | The best plan without it | The current plan, which credits the purchase with a pending replan |
| A gain below the margin of a replan | Not counted | The planner would not move for it |
| Plans of over 32 machines | No advice | One machine gains too little, and each search takes seconds |

Wiring a laptop was predicted within 5% of the plan that the wired fleet then got. No advice was checked on real machines.
