# The dashboard said that sharing was off while a link served

Id: F58. Status: fixed.

Found by a model-run test of the dashboard. After `share --listen` with a specific address, the page said "Sharing is
off." and had no button to stop it.

**Cause.** The page read only the gateways' URLs, and only a link on all addresses has gateways.

**Fix.** The page also reads the valid link keys. Without a gateway it names the links' machines, and offers to stop
sharing.

**Cost.** None. The page names the machine, not the address, which the list of keys does not have.

**Tests.** "a link on a specific address is shown, and can be stopped" in `tests/clients/pages/dashboard.test.js`.
