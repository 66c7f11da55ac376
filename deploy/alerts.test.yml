# For `promtool test rules`. After 40 minutes every alert fires for a sick node, and none for one
# that has had only the odd mishap.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="swell",instance="well"}', values: 1+0x40 }
      - { series: 'up{job="swell",instance="sick"}', values: 0+0x40 }
      - { series: 'swell_ready{instance="well"}', values: 1+0x40 }
      - { series: 'swell_ready{instance="sick"}', values: 0+0x40 }
      - { series: 'swell_ready{instance="spare"}', values: 0+0x40 }
      - { series: 'swell_standby{instance="sick"}', values: 0+0x40 }
      - { series: 'swell_standby{instance="spare"}', values: 1+0x40 }
      - { series: 'swell_spare_needs_promotion{instance="well"}', values: 0+0x40 }
      - { series: 'swell_spare_needs_promotion{instance="spare"}', values: 1+0x40 }
      - { series: 'swell_guard_healthy{instance="well"}', values: 1+0x39 0 }
      - { series: 'swell_guard_healthy{instance="sick"}', values: 0+0x40 }
      - { series: 'swell_backlog_seconds{instance="well"}', values: 0+0x39 3 }
      - { series: 'swell_backlog_seconds{instance="sick"}', values: 3+0x40 }
      - { series: 'swell_store_healthy{instance="well"}', values: 1+0x40 }
      - { series: 'swell_store_healthy{instance="sick"}', values: 0+0x40 }
      - { series: 'swell_blocks_total{instance="well",event="missing"}', values: 0+0x35 1+0x4 }
      - { series: 'swell_blocks_total{instance="sick",event="missing"}', values: 0+1x40 }
      - { series: 'swell_blocks_total{instance="well",event="announced"}', values: 0+10x40 }
      - { series: 'swell_blocks_total{instance="sick",event="announced"}', values: 7+0x40 }
      - { series: 'swell_blocks_total{instance="spare",event="announced"}', values: 0+0x40 }
      - { series: 'swell_blocks_total{instance="well",event="published"}', values: 0+1x40 }
      - { series: 'swell_blocks_total{instance="sick",event="published"}', values: 0+1x40 }
      - { series: 'swell_blocks_total{instance="well",event="dispersed"}', values: 0+1x40 }
      - { series: 'swell_blocks_total{instance="sick",event="dispersed"}', values: 0+1x35 35+1x4 }
      - { series: 'swell_blocks_total{instance="sick",event="undispersed"}', values: 0+0x35 1+0x4 }
      - { series: 'swell_blocks_total{instance="well",event="undispersed"}', values: 0+0x40 }
      - { series: 'swell_blocks_total{instance="well",event="invalid"}', values: 0+0x40 }
      - { series: 'swell_blocks_total{instance="sick",event="invalid"}', values: 0+1x40 }
      - { series: 'swell_delivery_seconds_count{instance="well"}', values: 0+10x40 }
      - { series: 'swell_delivery_seconds_count{instance="sick"}', values: 0+10x40 }
      - { series: 'swell_delivery_seconds_bucket{instance="well",le="2"}', values: 0+10x20 209+10x19 }
      - { series: 'swell_delivery_seconds_bucket{instance="sick",le="2"}', values: 0+9x40 }
      - { series: 'swell_transport_received_datagrams_total{instance="well"}', values: 0+1000x40 }
      - { series: 'swell_transport_received_datagrams_total{instance="sick"}', values: 0+1000x40 }
      - { series: 'swell_socket_dropped_total{instance="well"}', values: 0+1x40 }
      - { series: 'swell_socket_dropped_total{instance="sick"}', values: 0+50x40 }
      - { series: 'swell_store_damaged_chunks_total{instance="well"}', values: 0+0x40 }
      - { series: 'swell_store_damaged_chunks_total{instance="sick"}', values: 0+0x20 3+0x19 }
      - { series: 'swell_transport_dropped_total{instance="well",reason="mismatch"}', values: 0+0x35 1+0x4 }
      - { series: 'swell_transport_dropped_total{instance="sick",reason="mismatch"}', values: 0+5x40 }
      - { series: 'swell_transport_dropped_total{instance="well",reason="no_common_version"}', values: 0+0x35 1+0x4 }
      - { series: 'swell_transport_dropped_total{instance="sick",reason="no_common_version"}', values: 0+5x40 }
      - { series: 'swell_offences_total{instance="well",kind="bad_chunk"}', values: 0+0x40 }
      - { series: 'swell_offences_total{instance="sick",kind="bad_chunk"}', values: 0+1x40 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="SwellDown",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellNotReady",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellDuplicateKey",instance="spare"}', value: 1 }
          - { labels: '{alertname="SwellDiskFailing",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellBlocksMissing",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellNoBlocks",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellDeliverySlow",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellSpareNeedsPromotion",instance="spare"}', value: 1 }
          - { labels: '{alertname="SwellGuardUnavailable",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellBacklog",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellOwnBlockNotDispersed",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellSocketOverflowing",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellCustodyDamaged",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellIncompatiblePeers",instance="sick"}', value: 2 }
          - { labels: '{alertname="SwellPeerMisbehaving",instance="sick"}', value: 1 }
          - { labels: '{alertname="SwellProposerMisbehaving",instance="sick"}', value: 1 }
