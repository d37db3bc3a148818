# Journal

One file per decision: the problem, the options with their numbers, what failed, and the choice. Figures here belong to the
commit at which they were taken; `docs/` has the current ones. I1 to I9 are the
[invariants](../docs/architecture.md#invariants), and P1 to P5 the [promises](../docs/reliability.md).

| Area | Entries |
| --- | --- |
| The commit protocol | [Splitting truncate](truncate.md), [block maps](block-maps.md), [the outcome table](outcome-table.md), [contended files](combining.md), [distant combiners](distant-combiners.md), [a combiner that stays](sticky-combiner.md), [a log that catches up](log-recovery.md), [the speed of logs and small files](log-speed.md), [a review of the client](client-review.md), [its packages and retries](client-packages.md), [defragmentation](defragmentation.md), [snapshots](snapshots.md) |
| Keys and access | [The cipher and the keyring](cipher.md), [members and revocation](membership.md), [replayed keyring statements](keyring-replay.md), [rotating the name key](name-key-rotation.md), [certificates](certificates.md), [equal records](record-size-inference.md), [refused commits as an oracle](length-oracle.md), [aligned lengths](aligned-lengths.md), [deferred purges and stored revocations](deferred-purge-and-revocations.md), [people, groups and walls](people-and-groups.md), [an administrator's device](administrator-devices.md), [a person's devices](person-access.md), [the model of access](access-model.md), [the file audit](file-audit.md) |
| Metadata | [Rejoining after a restart](raft-rejoin.md), [moving shards](shard-moves.md), [adding shards](shard-growth.md), [catching up](catch-up.md), [hidden lag](hidden-lag.md), [repeated snapshots](repeated-snapshots.md), [forwarding to a leader](forwarding.md), [feature levels](feature-levels.md), [the Raft pipeline](raft-pipeline.md), [the cache in front of Pebble](metadata-cache.md), [maps that exceed memory](cold-maps.md), [the namespace](namespace.md), [quotas](quotas.md), [the trash](trash.md), [the minimum feature level](minimum-feature-level.md), [restarting with a majority](restart-with-majority.md), [handovers](handover.md), [tunnels](tunnels.md), [split votes](split-votes.md), [the order of elections](election-order.md), [many nodes](many-nodes.md), [a move to new addresses](address-move.md) |
| Storage | [Log layout](log-layout.md), [the fragment index](fragment-index.md), [the change feed](change-feed.md), [garbage collection and repair](storage-repair.md), [group digests](group-digests.md), [batches of digests](digest-batches.md), [garbage under steady load](steady-garbage.md), [erasing old garbage](expired-garbage.md), [retries on full disks](full-disk-retries.md), [full disks](full-disks.md), [segment recycling](segment-recycling.md), [write amplification](write-amplification.md), [several drives](drives.md), [placement](placement.md), [fsck](fsck.md), [backup](backup.md), [increments and extraction](incremental-backups.md), [the mirror](mirror.md), [forked sites](forked-sites.md), [repair before writers](repair-priority.md), [repeated write IDs](repeated-writes.md), [unreadable pages](unreadable-pages.md) |
| Interfaces | [The mount](mount.md), [SMB](smb.md), [volumes that ignore case](name-folding.md), [locks](locks.md), [contended locks and attributes](contended-inodes.md), [stale names](stale-names.md), [directory offsets](directory-offsets.md), [recovery after a suspension](session-recovery.md), [holes and kernel behaviour](posix.md), [the kernel's stale size](stale-kernel-size.md), [tracking the kernel's inode](kernel-inode.md), [the writeback of mapped pages](mapped-writeback.md), [split writes](split-writes.md), [copies of growing files](growing-copies.md), [WebDAV](webdav.md), [resuming copies](copy-checkpoint.md), [one client core](client-core.md), [explicit arguments](explicit-arguments.md), [foreign changes](foreign-change.md), [untraced calls](untraced-calls.md), [rules for mappings](mapping-rules.md), [write-back](write-back.md), [a configuration for rclone](rclone-configuration.md), [answers for rclone](rclone-answers.md), [one drive](one-drive.md) |
| Speed | [Baseline](baseline.md), [admission](admission.md), [the cost of a creation](creation-cost.md), [transport](transport.md), [wakeups](wakeups.md), [the monitor thread](monitor-thread.md), [the relay](relay.md), [direct puts](direct-puts.md), [connections to storage servers](storage-connections.md), [parallel commit](parallel-commit.md), [shards that store their own blocks](fused-shards.md), [a coordinating replica](coordinator.md), [chained commits](chained-commits.md), [the steps of each operation](operation-paths.md), [the cost of a put](put-cost.md), [one upload](one-upload.md), [the speculative read](speculative-read.md), [cached maps](cached-maps.md), [block size](block-size.md), [the limit of one machine](single-machine.md), [its rate after one upload](one-machine-rate.md), [metadata servers](metadata-speed.md), [storage servers](storage-speed.md), [the cost of compaction](compaction-cost.md), [the block cache](block-cache.md), [large puts](large-puts.md), [the mount](mount-speed.md), [its data path](mount-data-path.md), [path lookups](path-lookups.md), [read leases](read-leases.md), [the round trips that they left](laptop-round-trips.md), [scale](scale.md), [where the time goes at full size](full-size-time.md), [background load](background-load.md), [packets](packets.md), [peer state and hedged calls](peer-state.md), [the cost of fixes](cost-of-fixes.md), [executors](executors.md), [Raft in rounds](metadata-rounds.md), [overlapping rounds](round-pacing.md), [the storage fast path](storage-fast-path.md), [a cheaper client](lean-client.md), [the result of those four](fast-path-result.md), [the tail latency](tail-latency.md), [the cost of a call, and huge pages](cost-per-call.md), [paced turns](turn-pacing.md), [the client's cache misses](client-cache-misses.md), [the feedback of the garbage budget](storage-feedback.md), [requests of the mount](mount-requests.md), [its gaps to CephFS](mount-gaps.md), [its latency](mount-latency.md), [the speed of the fourth release](fourth-release-runs.md), [the cost of feature level 4](cost-of-level-4.md) |
| Bugs | One `bugs/ID-NAME.md` each: who found it, how it showed, its cause, its fix and its test. R3, M14 and the like number the promises of the second release's documents. |
| Verification | [The format fixture](format-fixture.md), [the benchmark's verifier](benchmark-verification.md), [simulation](simulation.md), [lasting faults on real processes](lasting-chaos.md), [the promise check](promise-check.md), [the regression scripts](regression-scripts.md), [the last check](last-check.md), [histories through front ends](front-end-histories.md), [faults on separate machines](machine-faults.md), [fault runs before the first release](first-release-runs.md), [overload and failover](overload.md), [faults at 70% of the capacity](faults-at-capacity.md), [hung handshakes](hung-handshakes.md), [the server review](server-review.md), [a review of the fixes](fix-review.md), [a review of shard moves and drives](growth-review.md), [what the fuzz targets reach](fuzz-reach.md), [request limits](request-limits.md), [library assumptions](library-assumptions.md), [the design review](design-review.md), [the remaining losses](remaining-losses.md) |
