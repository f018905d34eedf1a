# Timing confirmed another key's image or schema

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G48. The schemas were found by reading the API's other caches.

**How it showed.** While one key's image was being encoded, the same file was 1.4 to 2.1 s faster for another key.

**Cause.** The keys of scaled pixels and of checked grammars had no scope.

**Fix.** Pixels are cached only for their request, and a grammar's check only for its cache scope.

**Cost.** Each scope has its schema compiled once more.

**Tests.** `pixels_are_cached_only_for_their_own_request` and `passed_check_is_known_only_within_its_scope` in crates/api/src.
