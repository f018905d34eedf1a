# The second checker skipped cache scopes for most requests

Id: KB38. Status: fixed.

**Found by** a model's reading of the history. After six false reports the checker looked for hits across scopes only in streams that
had never waited, and excused any broken connection for 3 s after an outage.

**Cause.** Both reports had a real reason, and the exceptions were wider than it. An interrupted prefill finds its own pages, and a
process that has just started refuses connections.

**Fix.** A stream is exempt only if it reports an interruption before its first output. A whole response is exempt only if it overlaps a
fault, or another request of its key, without which it cannot be preempted. The count of such a request cannot show a foreign hit, so after
each fault two probes send a cached prompt, with another salt and with another key, and must get 0 tokens. The 3 s after an outage excuse only a refused connection.

**Second reader.** Another model found it stricter than before, and asked for the probe with another key. A whole response that overlaps a request of its key
is still exempt when slots were free, since the record does not show that.

**Cost.** Two more requests for each fault.

**Test.** `tests/promises/test_check.py`, of whose nine cases five fail with the former checker.
