# One caller's images or embeddings starved another's

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G47.

**How it showed.** Behind three chats with photographs, another key's single tile had no token in 120 s. Beside an indexer, 50 chunks had no answer in 58 s.

**Cause.** The three open tiles went to the oldest sessions. An encoder's workspace went to whichever job followed its holder in a rotating queue, which was the newest.

**Fix.** Users take turns at the open tiles, those with fewer of them first, and at each encoder's passes. Scaling has its own workers, so that an open tile never waits behind its caller's other files.

**Cost.** If more than three users send images through one node at once, it can decode an image again for each tile. An embedding request names its user on the wire.

**Tests.** `users_take_turns_at_the_open_tiles` in crates/pipeline/src/scheduler/tests/tiles.rs, and `test_keys_take_turns_at_the_encoder` in tests/clients/media/test_embeddings.py.
