# shards4: after a failback, snapshots of a volume with lost names listed as empty

**Found by** a model testing the fix of [shards1](shards1-lost-shard-leaves-empty-volumes.md).

**Cause.** Such a volume could still get snapshots, and the failback took one of its unmirrored changes. They outlasted the volume's mark.

**Fix.** The cluster group refuses every snapshot of it but the mirror's. A failback treats it like a volume whose key was lost, and so publishes none.

**Test.** `TestFailbackReplacesVolumesWithLostNames`.
