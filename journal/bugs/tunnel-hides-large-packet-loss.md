# `large-packet-loss` saw no repair on overloaded cores

Status: the likely cause is removed. The failure itself was not reproduced.

**How it showed.** At d3aa88f, while browser tests shared the case's cores, status still said "Serving" 30 s after the fault. All 225 requests completed. The logs were not kept.

**Cause, from the code.** Load lengthened the time of a connect, so a cable looked like Wi-Fi and connections used the [tunnel](../wireless-transport.md). Its packets were below the 1,400 bytes that the case drops,
so a link or a path check could pass where TCP was stuck.

**Fix.** A tunnel's packets have the size of its TCP connection's, so both fail alike. The round trip comes from the kernel. Windows reports neither here, and keeps the old behaviour.
Keeping only the check on TCP was rejected: a link in the tunnel would never have asked for one.

**Test.** `large-packet-loss`, and `round_trip_excludes_the_delay_of_the_process`.

With wire version 11, one run each on four cores of their own passed: the repair started after 9.2 s, and the longest wait during copies was 14.6 s (J63).
