# Alert rules for Prometheus. scripts/check-monitoring.py tests them, against a running testnet
# and against alerts.test.yml.
groups:
  - name: swell
    rules:
      - alert: SwellDown
        expr: up{job="swell"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: See systemctl status swell, and its log.

      - alert: SwellNotReady
        expr: swell_ready == 0 unless swell_standby == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has too few peers, another roster than theirs, or a slow or failing disk"
          description: Run swell doctor on its host.

      - alert: SwellDuplicateKey
        expr: swell_standby == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is on standby, since another node runs with its key"
          description: It signs nothing. Stop one of them, or silence this for a hot spare.

      - alert: SwellSpareNeedsPromotion
        expr: swell_spare_needs_promotion == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is a spare that will not take over after a crash"
          description: Give its key a shared guard with swell guard init, or run swell promote there after a crash.

      - alert: SwellGuardUnavailable
        expr: swell_guard_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use its shared guard or its second guard file"
          description: It skips its turns, or has only one record of what it signs; swell status says which, and why.

      - alert: SwellDiskFailing
        expr: swell_store_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} takes no custody, or takes it late"
          description: Its disk is full, failing or too slow; swell status says which. It resumes by itself.

      - alert: SwellBlocksMissing
        expr: increase(swell_blocks_total{event="missing"}[10m]) > 2.5
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has missed three blocks that were announced"
          description: Run swell doctor. If other validators missed them too, the proposers are at fault.

      - alert: SwellNoBlocks
        expr: increase(swell_blocks_total{event="announced"}[5m]) == 0 unless ignoring (event) swell_standby == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} hears of no blocks"
          description: If the chain is making blocks, compare its clock and its roster with a peer's.

      - alert: SwellDeliverySlow
        expr: >-
          increase(swell_delivery_seconds_bucket{le=~"2(.0)?"}[30m])
          / ignoring (le) increase(swell_delivery_seconds_count[30m]) < 0.99
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} gets over 1% of blocks later than 2 s"
          description: Run swell explain there, and look at its link, loss, drops and CPU.

      - alert: SwellBacklog
        expr: swell_backlog_seconds > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports that blocks come faster than links carry them"
          description: The chain should keep its blocks to swell_advised_block_bytes.

      - alert: SwellOwnBlockNotDispersed
        expr: increase(swell_blocks_total{event="undispersed"}[10m]) > 0.5
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} published a block that too few validators took"
          description: Check its uplink and its peers.

      - alert: SwellSocketOverflowing
        expr: >-
          rate(swell_socket_dropped_total[5m])
          > 0.01 * rate(swell_transport_received_datagrams_total[5m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} loses over 1% of its packets in the kernel"
          description: Install deploy/60-swell.conf and restart it, or give it more CPU.

      - alert: SwellCustodyDamaged
        expr: increase(swell_store_damaged_chunks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged chunks on its disk"
          description: It fetches them again, but the disk should be checked.

      - alert: SwellIncompatiblePeers
        expr: >-
          increase(swell_transport_dropped_total{reason=~"mismatch|no_common_version"}[5m]) > 0
          or increase(swell_dropped_total{reason="missing_feature"}[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps meeting another chain or wire version, or a missing feature"
          description: Its log has the addresses; swell doctor tells whether they are validators.

      - alert: SwellPeerMisbehaving
        expr: sum without (kind) (increase(swell_offences_total[10m])) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} banned a validator for sending bad data"
          description: Nothing bad was forwarded. Its log has the key.

      - alert: SwellProposerMisbehaving
        expr: >-
          increase(swell_blocks_total{event="invalid"}[10m]) > 0
          or increase(swell_incidents_total{kind="equivocation"}[10m]) > 0
        labels: { severity: info }
        annotations:
          summary: "{{ $labels.instance }} saw an invalid block, or two for one slot"
          description: Its log has the slot; swell get --evidence gives the proof against an invalid block.
