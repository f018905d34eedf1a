# The `.local` name stayed with a gateway that refused requests

Id: upgrade-1 (a regression of the fix to F72). Status: fixed.

Found by a model-run test of the operator's commands.

**Symptom.** After Ctrl-C or `leave` on the gateway that answered for the name, every client got 503 until its longest answer had
ended.

**Cause.** The order in which gateways answer ignored a departure.

**Fix.** A gateway that drains or is paused answers only if no other does. So the name moves before the first refusal.

**Cost.** `drain` and `pause` move the name too. The script that showed the bug drains first, so its set-up had to follow the
gateway instead of the name.

**Tests.** `departing_or_cut_off_gateway_answers_for_the_name_last`.
