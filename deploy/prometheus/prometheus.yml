# An example configuration. The rules and the dashboard expect the job name "blindfs".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: blindfs
    static_configs:
      # The metrics_address of every server.
      - targets: ["a.example:7001", "a.example:7101"]
