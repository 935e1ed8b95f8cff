# Alerting rules for a scrape job named gridmarket. See docs/reference/monitoring.md.
groups:
  - name: gridmarket
    rules:
      - alert: GridmarketNodeDown
        expr: up{job="gridmarket"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: GridmarketShardHasNoLeader
        expr: max by (job) (gridmarket_cluster_shards) - sum by (job) (max by (job, shard) (gridmarket_shard_leader)) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shards without a leader: {{ $value }}. Run gridmarket cluster status."}

      - alert: GridmarketControlShardHasNoLeader
        expr: max by (job) (gridmarket_shard_leader{shard="0"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Tokens, membership and placement cannot change."}

      - alert: GridmarketReplicaWaitsForOperator
        expr: gridmarket_shard_rejoin_blocked == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} waits for a dead peer. See docs/runbooks/recover.md."}

      - alert: GridmarketRecoveryUnconfirmed
        expr: gridmarket_shard_unconfirmed_markets > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Markets of shard {{ $labels.shard }} fill nothing until 'gridmarket cluster confirm-recovery'."}

      - alert: GridmarketReplicaNotReady
        expr: gridmarket_shard_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Shard {{ $labels.shard }} on {{ $labels.instance }} has not caught up."}

      # A standby may lag, so the second shortest backlog is that of the leader's successor.
      - alert: GridmarketFailoverWouldBeSlow
        expr: count by (job, shard) (min_over_time(gridmarket_shard_backlog_seconds[1m]) > 1) >= 2
        labels: {severity: warning}
        annotations: {summary: "No follower of shard {{ $labels.shard }} keeps up with its leader. Restart no node."}

      - alert: GridmarketShardPaused
        expr: max by (job, shard) (gridmarket_shard_paused) == 1
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} is paused. Run gridmarket cluster resume."}

      - alert: GridmarketSupplyRunningOut
        expr: min by (job, market) (gridmarket_supply_remaining_seconds) < 6 * 3600
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The supply of {{ $labels.market }} ends within six hours."}

      - alert: GridmarketForecastRunningOut
        expr: min by (job, shard) (gridmarket_shard_forecast_remaining_seconds) < 6 * 3600
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A base-load forecast of shard {{ $labels.shard }} ends within six hours."}

      - alert: GridmarketForecastMissing
        expr: max by (job, shard) (gridmarket_shard_missing_forecast_markets) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "A market of shard {{ $labels.shard }} trades on an assumed base load."}

      - alert: GridmarketMarketOverloaded
        expr: max by (job, shard) (gridmarket_shard_overloaded_markets) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Markets of shard {{ $labels.shard }} with a flow beyond their limit: {{ $value }}."}

      - alert: GridmarketMeasuredOverload
        expr: max by (job, shard) (gridmarket_shard_measured_overload_markets) > 0
        labels: {severity: critical}
        annotations: {summary: "Markets of shard {{ $labels.shard }} with a measured flow beyond their limit: {{ $value }}."}
      - alert: GridmarketMeasurementStale
        expr: max by (job, shard) (gridmarket_shard_stale_measurement_markets) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Markets of shard {{ $labels.shard }} whose meter is silent or late: {{ $value }}."}
      - alert: GridmarketChangePending
        expr: max by (job, shard) (gridmarket_shard_pending_markets) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Markets of shard {{ $labels.shard }} with a derating that is not in effect: {{ $value }}."}

      - alert: GridmarketInputDropped
        expr: max by (job, shard) (gridmarket_shard_dropped_inputs) > 0
        labels: {severity: critical}
        annotations: {summary: "Inputs that shard {{ $labels.shard }} dropped after an internal error: {{ $value }}."}

      - alert: GridmarketMarketCutOff
        expr: max by (job, shard) (gridmarket_shard_cut_off_markets) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Markets of shard {{ $labels.shard }} without signals from their parent: {{ $value }}."}

      - alert: GridmarketCurtailment
        expr: sum by (job) (increase(gridmarket_curtailments_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Firm schedules were curtailed in the last 15 minutes."}

      - alert: GridmarketSlowDecisions
        expr: histogram_quantile(0.99, rate(gridmarket_batch_latency_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 latency of commands on {{ $labels.instance }} exceeds 100 ms."}

      - alert: GridmarketCommandsRefused
        expr: sum by (job, token) (rate(gridmarket_token_refused_commands_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Commands of token {{ $labels.token }} are being refused for overload."}

      - alert: GridmarketHttpErrors
        expr: sum by (job, instance) (rate(gridmarket_http_responses_total{status=~"5.."}[5m]))
          / sum by (job, instance) (rate(gridmarket_http_responses_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of the HTTP requests to {{ $labels.instance }} fail."}

      - alert: GridmarketCertificateExpiring
        expr: gridmarket_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."}

      - alert: GridmarketDiskFilling
        expr: gridmarket_disk_free_bytes / gridmarket_disk_size_bytes < 0.25
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Less than a quarter of the disk of {{ $labels.instance }} is free."}

      - alert: GridmarketDiskFull
        expr: max by (job, shard) (gridmarket_shard_disk_full) == 1
        labels: {severity: critical}
        annotations: {summary: "Shard {{ $labels.shard }} refuses new orders for lack of disk space."}
