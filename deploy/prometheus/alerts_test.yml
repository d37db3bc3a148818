# Run with: promtool test rules alerts_test.yml
rule_files:
  - alerts.yml
evaluation_interval: 1m
tests:
  - name: a healthy cluster that is shortening its repair backlog raises no alert
    interval: 1m
    input_series:
      - {series: blindfs_cluster_healthy, values: 1x200}
      - {series: blindfs_cluster_under_replicated_fragments, values: 9000-10x200}
      - {series: 'blindfs_cluster_node_up{node="storage-1", role="storage"}', values: 1x200}
      - {series: 'blindfs_raft_leader{instance="a", group="1"}', values: 0x200}
      - {series: 'blindfs_raft_leader{instance="b", group="1"}', values: 1x200}
      - {series: 'blindfs_raft_term{instance="a", group="1"}', values: 50x200}
      - {series: 'blindfs_storage_disk_bytes{instance="s"}', values: 80x200}
      - {series: 'blindfs_storage_capacity_bytes{instance="s"}', values: 100x200}
      - {series: 'blindfs_certificate_expiry_timestamp_seconds{instance="s"}', values: 90000000x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3h, exp_samples: []}
  - name: every alert fires on its condition
    interval: 1m
    input_series:
      - {series: blindfs_cluster_under_replicated_fragments, values: 7x200}
      - {series: 'blindfs_cluster_node_up{node="storage-1", role="storage"}', values: 0x200}
      - {series: 'blindfs_raft_leader{instance="a", group="1"}', values: 0x200}
      - {series: 'blindfs_raft_caught_up{instance="a", group="1"}', values: 0x200}
      - {series: 'blindfs_raft_term{instance="a", group="1"}', values: 1+1x200}
      - {series: 'blindfs_storage_damaged_fragments{instance="s"}', values: 1x200}
      - {series: 'blindfs_storage_drive_up{instance="s", directory="/a"}', values: 0x200}
      - {series: 'blindfs_storage_disk_bytes{instance="s"}', values: 90x200}
      - {series: 'blindfs_storage_garbage_bytes{instance="s"}', values: 40x200}
      - {series: 'blindfs_storage_capacity_bytes{instance="s"}', values: 100x200}
      - {series: 'blindfs_request_duration_seconds_bucket{method="Commit", le="0.128"}', values: 0x200}
      - {series: 'blindfs_request_duration_seconds_bucket{method="Commit", le="+Inf"}', values: 0+60x200}
      - {series: 'blindfs_request_errors_total{instance="a", method="Commit", error="server_overloaded"}', values: 0+60x200}
      - {series: 'blindfs_certificate_expiry_timestamp_seconds{instance="s"}', values: 90000x200}
      - {series: blindfs_cluster_mirror_lag_seconds, values: 0+60x200}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 3h
        exp_samples: [{labels: "{}", value: 14}]
