# The least that Prometheus needs. The dashboard and the alerts expect the job to be named "swell".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: swell
    static_configs:
      # Each node's `api` if Prometheus is on its host, and otherwise its `monitor`.
      - targets: ["127.0.0.1:7400"]
