# An upgrade on a full disk lost the space for the settings

Id: upgrade-6 (full disk; a regression of the fix to F10). Status: fixed.

Found by a model-run test of the operator's commands.

**Symptom.** After an upgrade on a full disk, `pause` and `memory` exited with 1, and a restart undid them.

**Cause.** The spare file had a new name, and there was no space to create it.

**Fix.** The former spare of `settings.json` is renamed. Those of key files are not, since a user may have files of such names.

**Cost.** None. It left revocation-after-full-disk-upgrade.md.

**Tests.** `spare_of_an_earlier_release_is_reused_only_beside_its_file`.
