# `model remove` closed the default model's last copy

Status: fixed. Known as G12.

**Found by** a model-run tester.

**How it showed.** The same weights were an added model on one machine and the default model on another, which was then removed. After `model remove` and a restart, no chain formed.

**Cause.** A source supplies every model that has its shards, but was closed with its own selection.

**Fix.** A source stays open while it is the machine's only copy of a shard of a retained model. The settings list the open sources in advance, and the next start examines them again.

**Failed attempt.** Recording a source only when its selection ended lost it if the node was killed just after the command. A model-run verifier then found that a deleted file stayed open although other machines had its shared shards. It is closed now, which `deleted_file_of_a_removed_model_is_closed_if_another_node_has_its_shared_shards` tests.

**Cost.** `settings.json` has the further key `open_sources`. A former model's file can stay open.

**Test.** `disks::retained_models::source_of_a_removed_model_stays_open_while_it_supplies_the_default_model`.
