# A short outage of the hub ended an `up` with `--draft`

Status: fixed.

**Found by** a model-run tester.

**How it showed.** The node exited after 120 s, having just downloaded the model.

**Cause.** The draft model's header was read with the timeout of an interactive command.

**Fix.** An `up` reads it with the timeout of its download.

**Cost.** None.

**Test.** None in the suites: showing it takes an outage of over two minutes. The tester's script was run instead.
