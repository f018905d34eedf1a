# The dashboard cancelled the wrong chat

Id: F83. Status: fixed.

Found by a model-run test of the dashboard. Requests without a key all read "owner", and their rows swapped by
themselves, so a click cancelled another one.

**Cause.** The list is sorted by ages that other nodes report with a delay of up to 1.5 s, and the page ignored `node`.

**Fix.** Rows keep the order in which they appeared. An owner's row names its machine, and the confirmation gives the
machine, the age and the number of tokens.

A first version still put waiting requests last, and the script showed swaps on busy cores.

**Cost.** Running and waiting requests are mixed. Rows still move when a request ends.

**Tests.** "requests without a key name their machine, and keep their rows while their reported ages swap" in
`tests/clients/pages/dashboard.test.js`.
