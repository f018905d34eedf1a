# Jobs: background responses, files and batches

## The problem

At one token a second an answer takes ten minutes, and it ended with its connection. OpenAI's SDK got 400 for `background=True` and 404 for files and batches. Of 200 simultaneous `flex` requests, 53 got 429.
A confirmed job must survive a restart of every node and the loss of any machine, and give each result once.

## Where jobs are kept

These options were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| In Raft's log | A file has up to 200 MiB, and a batch writes every second. Plans would wait behind them, and every node that fetches the state would get users' text |
| On the receiving node and one neighbour | That node is often a laptop. Listing would ask every member, and taking over a job would need an election of its own |
| **Registers on the voters, with Raft's leader and term** | No second election. A record is a few hundred bytes, and its content is immutable parts of 1 MiB |

A job runs as ordinary requests from the leader, so it adds no queue. A batch's requests are `flex`. One write stores results together with the indexes of their lines, so none is stored twice.
The price is that a change of leader starts the running responses again.

## Faults that the tests found

The simulator runs the shipped `Primary` under crashes, partitions, and full, old and empty disks. It had no check of departures, and ran only 300 seeds.

| Found by | Fault | Fix |
| --- | --- | --- |
| The test with real full disks | `leave` succeeded with the only copy. The departing leader had handed over, and its successor repeated each record under a version that no disk had yet. So no record seemed to depend on the departing disk | Any version on that disk counts. The simulator now checks departures, and finds the fault at seed 1 |
| Seed 166 | Gossip declared one of two members dead while its session was open. The primary removed that member's copy as surplus, which left one | A copy is surplus only beside three others |
| Seed 637 | A cancellation reached one disk, and was not confirmed. The next leader confirmed more results. When that disk returned, the cancellation outranked them, since an end outweighs the term | An end is written twice. It gets its rank only after a quorum has it |

For the last, letting the term decide would have been simpler. Then a sole voter with an old disk could undo a confirmed result.

A model-run tester then found five more, through the API:

| Fault | Fix |
| --- | --- |
| A node that had not learned of a personal key took its loopback client for the machine's owner, so a confirmed job was never found again | Job routes answer 503 to such a key |
| A `user` in the query alone gave a response its own owner, but the cache of the caller without a label | That response gets a cache scope of its own |
| Clients of one share link behind one address listed each other's files | They list nothing without a `cache_salt`. An id has 80 random bits |
| After `model remove`, the default model answered a batch's remaining lines | A batch stores the added models' names |
| In a pair, `leave` trusted a damaged part on the remaining disk | That disk first reads all its parts, within the departure's 20 s |

## Times

From `tests/clients/media/time_jobs.py`: OpenAI's SDK against a follower of three nodes, which share four cores with the client. The build has the development profile.

| File | Upload | Download | Create the batch | Cancel it |
| --- | --- | --- | --- | --- |
| 10,000 lines, 2.1 MB | 0.044 s | 0.012 s | 0.019 s | 0.007 s |
| 100,000 lines, 21 MB | 0.29 s | 0.077 s | 0.073 s | 0.009 s |
| 100,000 lines, 201 MB | 2.4 s | 0.50 s | 0.38 s | 0.007 s |

A batch of 10,000 chat requests for 8 tokens of a model with four layers took 12.6 s. The same requests from 48 threads took 21.0 s, and all answers were equal. Listing 905 files took 0.046 s, and 8,905 took 0.31 s.

One person's chat of four turns ran on `synthetic:tiny` in three stages. The chain had 2 s before each turn, in which the batch filled it with prompts. Texts were equal.

| Pair | Total, alone | Beside the batch | Median first token, alone | Beside the batch |
| --- | --- | --- | --- | --- |
| 1 | 9.52 s | 8.72 s | 0.203 s | 0.196 s |
| 2 | 9.42 s | 9.27 s | 0.159 s | 0.204 s |
| 3 | 7.72 s | 8.47 s | 0.173 s | 0.190 s |

The sums differ by 1%, and the worst pair by 9.7%, which is less than the runs alone differ. A chat preempts the batch, and waits only for chunks that are already in the stages.

## What remains

- A batch makes no progress while its chain has any other request.
- Nothing was timed at the model's real size, where a chunk takes longer.
- The sole voter of a pair, started alone from an old disk, misses confirmed jobs and serves deleted ones until the other machine returns.
