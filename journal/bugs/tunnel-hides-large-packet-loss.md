# `large-packet-loss` saw no repair on overloaded cores

Status: open, and not traced.

**How it showed.** At d3aa88f, while browser tests shared the case's cores, status still said "Serving" 30 s after the fault. All 225 requests completed. The logs were not kept.

**A likely cause, from the code.** Load can make a cable look like Wi-Fi, so that connections use the [tunnel](../wireless-transport.md). Its packets are below the 1,400 bytes that the case drops.
If the chain's link used it, service simply continued. If only the path check did, that check passed for a path on which TCP was stuck, which would be a regression.

**What to do.** Keep the path check on TCP, since requests always use it. Take a connection's round trip from the kernel, which load does not lengthen. Test both on a Wi-Fi link.
