# A local network: four validators, a source of blocks, Prometheus, and the dashboard at http://localhost:3000.
#
#     docker compose -f deploy/compose.yml up --build
#     docker compose -f deploy/compose.yml down --volumes
#
# This file is untested: it has not been run under a container engine.
name: swell

x-swell: &swell
  image: swell:local
  pull_policy: never
  volumes: ["net:/var/lib/swell", "guards:/var/lib/swell-guard"]

x-validator: &validator
  <<: *swell
  depends_on:
    init: { condition: service_completed_successfully }
  restart: unless-stopped

services:
  init:
    <<: *swell
    pull_policy: build
    build: { context: .., dockerfile: deploy/Dockerfile }
    healthcheck: { disable: true }
    entrypoint: [sh, -ec]
    command:
      - |
        for v in v0 v1 v2 v3; do
          [ -e $$v/entry.toml ] || swell join --out $$v --address $$v:7400 --roster roster.toml
        done
        [ -e roster.toml ] || swell roster new roster.toml v?/entry.toml --slot-ms 2000

  v0:
    <<: *validator
    environment: { SWELL_CONFIG: v0/config.toml, SWELL_API_SOCKET: v0/api.sock, SWELL_MONITOR: "0.0.0.0:9740" }
  v1:
    <<: *validator
    environment: { SWELL_CONFIG: v1/config.toml, SWELL_API_SOCKET: v1/api.sock, SWELL_MONITOR: "0.0.0.0:9740" }
  v2:
    <<: *validator
    environment: { SWELL_CONFIG: v2/config.toml, SWELL_API_SOCKET: v2/api.sock, SWELL_MONITOR: "0.0.0.0:9740" }
  v3:
    <<: *validator
    environment: { SWELL_CONFIG: v3/config.toml, SWELL_API_SOCKET: v3/api.sock, SWELL_MONITOR: "0.0.0.0:9740" }

  # It stands for a chain, and publishes a megabyte in each validator's turn.
  blocks:
    <<: *validator
    init: true
    healthcheck: { disable: true }
    entrypoint: [sh, -c]
    command:
      - |
        for v in v0 v1 v2 v3; do
          while sleep 2; do
            head -c 1000000 /dev/urandom >/tmp/$$v
            swell publish /tmp/$$v --config $$v/config.toml --api unix:$$v/api.sock
          done &
        done
        wait

  prometheus:
    image: prom/prometheus:v3.5.0
    configs:
      - { source: prometheus, target: /etc/prometheus/prometheus.yml }
      - { source: alerts, target: /etc/prometheus/alerts.yml }
    ports: ["127.0.0.1:9090:9090"]

  grafana:
    image: grafana/grafana:12.1.0
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/swell.json
    configs:
      - { source: dashboard, target: /etc/grafana/swell.json }
      - { source: datasource, target: /etc/grafana/provisioning/datasources/swell.yml }
    ports: ["127.0.0.1:3000:3000"]

volumes:
  net:
  guards:

configs:
  alerts: { file: alerts.yml }
  dashboard: { file: dashboard.json }
  prometheus:
    content: |
      global: { scrape_interval: 5s, evaluation_interval: 5s }
      rule_files: [alerts.yml]
      scrape_configs:
        - job_name: swell
          static_configs:
            - targets: ["v0:9740", "v1:9740", "v2:9740", "v3:9740"]
  datasource:
    content: |
      apiVersion: 1
      datasources:
        - { name: Prometheus, type: prometheus, url: "http://prometheus:9090", isDefault: true }
