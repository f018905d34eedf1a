# A shortfall of disk space prevents experts on disk

Status: open. No test has it.

**Found by** a model's reading of the code. It was not reproduced.

**Cause.** `search_formation` does not page if `find_shortfall` reports only missing disk space, so that a refused change of model names its remedy. That also holds if one machine has much memory and little disk, and the others could page without it.
