# Keys, cache scopes, and revocation on a full disk

## The problems

Each node had its own chat key, which got 401 everywhere else. All clients shared one prefix cache: after one user of a link sent
"The salary of our new designer is 73412", another saw `cached_tokens` of 40 for the guess 10000 and 42 for 73000, so a number fell
in ten requests for each digit. Now that user sees 0, and then 40 from their own first guess. On a full disk, `share --stop` failed, and a
restart shared again with the old key.

## What the scope is derived from

Stored pages are encrypted under the scope, so whoever can compute it can test guesses against a disk.

| Option | Why not |
| --- | --- |
| The key's id or name | Every member stores it |
| A cluster secret and the key's name | The same |
| **The key itself, under another hash context than its id** | Chosen. No machine stores a personal key. A link's key stays on the one machine that must print it again |

Three cases needed more than "key and address":

- `127.0.0.1` is a different person on every machine. A keyless client's scope therefore comes from that node's administration key.
  The cost: a keyless client that changes nodes loses its cache, which a key avoids.
- Behind a reverse proxy, everyone has one address. Forwarding headers are hashed in *beside* the peer address, so forging them only
  subdivides one's own scope, and no list of trusted proxies is needed.
- `user` was part of the queue key, so a script could take any number of turns. The queue now has two levels: keys take turns, and
  scopes take turns within a key. A server that relays 40 people still treats them fairly.

## Revoking without a commit

Keys are rows of the committed state. But the only voter of a small cluster cannot commit on a full disk, and a revocation must not
wait for that.

| Option | Result |
| --- | --- |
| Commit or fail | The original fault, moved to Raft |
| A local deny list | Other gateways keep accepting the key |
| **A local list that gossip carries until it is committed** | Chosen. An empty list costs one byte in a node's facts |

A revoked key stays as a row, so that a machine that was off cannot publish its old link again. The first version closed the gateways only
at the commit, and never once the link's machine had been removed; reading the policy against `share --stop` found both.

## Writing on a full disk

A temporary file and a rename need a free block. Deleting a ballast file first gives that block to whichever program filled the disk.
Overwriting in place can tear. So each small file has a spare that already owns a block: overwrite the spare, sync, exchange the names.
The test fills two ext4 images, runs six commands, cuts the power and restarts. A copy-on-write file system may still refuse; the command
then takes effect and warns. That has not been run.

## The stored format

postcard is not self-describing, and an accepted entry is stored as a delta with a checksum of the old encoding. Version 1 is therefore
decoded and verified with its own types, and only then given the new, empty tables.

With 400 keys on three nodes (development build, busy machine), `keys create` takes 46 ms, `list` 36 ms and `revoke` 61 ms.
