# docs/monitoring.md says what to do about each alert.
groups:
  - name: blindfs
    rules:
      - alert: BlindfsClusterUnavailable
        expr: absent(blindfs_cluster_healthy)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata server leads the cluster group.
      - alert: BlindfsShardWithoutLeader
        expr: max by (group) (blindfs_raft_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Raft group {{ $labels.group }} has no leader."
      - alert: BlindfsNodeDown
        expr: max by (node, role) (blindfs_cluster_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer."
      - alert: BlindfsMetaServerBehind
        expr: min by (instance) (blindfs_raft_caught_up) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lags or does not vote."
      - alert: BlindfsFrequentElections
        expr: max by (group) (delta(blindfs_raft_term[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Raft group {{ $labels.group }} had more than 10 elections in 15 minutes."
      - alert: BlindfsRepairStalled
        # Repair that is still shortening the backlog does not alert.
        expr: |
          max(blindfs_cluster_under_replicated_fragments) > 0
            and max(blindfs_cluster_under_replicated_fragments) >= max(blindfs_cluster_under_replicated_fragments offset 30m)
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} fragments have fewer than three copies, and the number is not falling."
      - alert: BlindfsDamagedFragments
        expr: blindfs_storage_damaged_fragments > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged fragments that it has not repaired."
      - alert: BlindfsDriveFailed
        expr: blindfs_storage_drive_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its drive {{ $labels.directory }}."
      - alert: BlindfsDiskAlmostFull
        expr: blindfs_storage_disk_bytes / (blindfs_storage_capacity_bytes > 0) > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its capacity."
      - alert: BlindfsGarbageBacklog
        expr: blindfs_storage_garbage_bytes / (blindfs_storage_capacity_bytes > 0) > 0.3
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "Garbage occupies {{ $value | humanizePercentage }} of the capacity of {{ $labels.instance }}."
      - alert: BlindfsSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(blindfs_request_duration_seconds_bucket{method="Commit"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of the commit latency is {{ $value | humanizeDuration }}."
      - alert: BlindfsRequestErrors
        expr: sum by (instance, error) (rate(blindfs_request_errors_total{error=~"internal_error|server_overloaded|data_is_corrupt"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps answering with {{ $labels.error }}."
      - alert: BlindfsSnapshotsLate
        expr: blindfs_cluster_snapshot_delay_seconds > 3600 or blindfs_cluster_snapshot_stalled_volumes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled snapshots are late or have stopped."
      - alert: BlindfsMirrorLagging
        expr: blindfs_cluster_mirror_lag_seconds > 300
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind its primary."
      - alert: BlindfsCertificateExpiring
        expr: blindfs_certificate_expiry_timestamp_seconds - time() < 365 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a year; run blindfs cluster renew."
