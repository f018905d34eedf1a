# Upgrades

## Problem

Nodes of different wire versions cannot talk. Restarting one machine after another therefore stopped all tokens for 106 to 126 s, and the votes moved to the laptops that were upgraded last.

## Options

| Option | Verdict |
| --- | --- |
| Each release also speaks the previous protocol | Rejected. Stages with different numerics could not share a chain anyway |
| A node restarts as soon as its file changes | That is the outage above |
| Restart by itself once enough files have changed | Rejected. A reload takes minutes at real size, so a person picks the time |
| The command is a commit | Not built. A stored request would have to expire, or it would restart a machine whose file changes weeks later |
| **Nodes gossip a phase, and restart together** | Chosen. The request exists only in the processes that it ends |

A node compares its executable's target, size and modification time every 2 s, and counts a changed file only if `--version` runs. Workers start from `/proc/self/exe`, so on Linux they stay on the old release meanwhile.
If `--version` names another wire version, the command needs every voter and one complete chain. No vote moves, because no voter is ever absent alone.

The first barrier waits for running commands, and refuses nothing. Two more follow. With only one of them, a stage whose own API was idle would close its chain while another node still had a queued request, and each would wait for the other.
The process is replaced with `exec`, so a terminal or a service manager sees no exit.

A phase belongs to one numbered command, so a machine that wakes during an old one starts no other.

## Limits

- New requests are refused from the command until the chain has reloaded, which includes the longest open answer.
- On Windows the node exits with an error instead, and only the service restarts it. That has not run.
- The tests replace the file with a script that starts the same release. A model-run script upgraded running nodes from wire version 9 to 10, one of them late.
