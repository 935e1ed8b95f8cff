# Run: promtool test rules rules-test.yaml
# In each case the fault starts at minute 10.
rule_files: [rules.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="gridmarket", instance="a"}', values: 1x9 0x30}
    alert_rule_test:
      - {alertname: GridmarketNodeDown, eval_time: 9m}
      - alertname: GridmarketNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", severity: critical}
            exp_annotations: {summary: "a does not answer."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_cluster_shards{job="gridmarket", instance="a"}', values: 2x40}
      - {series: 'gridmarket_shard_leader{job="gridmarket", instance="a", shard="0"}', values: 1x40}
      - {series: 'gridmarket_shard_leader{job="gridmarket", instance="b", shard="1"}', values: 1x9 stale}
    alert_rule_test:
      - {alertname: GridmarketShardHasNoLeader, eval_time: 9m}
      - alertname: GridmarketShardHasNoLeader
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, severity: critical}
            exp_annotations: {summary: "Shards without a leader: 1. Run gridmarket cluster status."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_leader{job="gridmarket", instance="a", shard="0"}', values: 1x9 0x30}
      - {series: 'gridmarket_shard_leader{job="gridmarket", instance="b", shard="0"}', values: 0x40}
    alert_rule_test:
      - {alertname: GridmarketControlShardHasNoLeader, eval_time: 9m}
      - alertname: GridmarketControlShardHasNoLeader
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, severity: critical}
            exp_annotations: {summary: "Tokens, membership and placement cannot change."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_rejoin_blocked{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketReplicaWaitsForOperator, eval_time: 9m}
      - alertname: GridmarketReplicaWaitsForOperator
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", shard: "1", severity: critical}
            exp_annotations: {summary: "Shard 1 on a waits for a dead peer. See docs/runbooks/recover.md."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_unconfirmed_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 5x30}
    alert_rule_test:
      - {alertname: GridmarketRecoveryUnconfirmed, eval_time: 9m}
      - alertname: GridmarketRecoveryUnconfirmed
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", shard: "1", severity: critical}
            exp_annotations: {summary: "Markets of shard 1 fill nothing until 'gridmarket cluster confirm-recovery'."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_ready{job="gridmarket", instance="a", shard="1"}', values: 1x9 0x30}
    alert_rule_test:
      - {alertname: GridmarketReplicaNotReady, eval_time: 9m}
      - alertname: GridmarketReplicaNotReady
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", shard: "1", severity: warning}
            exp_annotations: {summary: "Shard 1 on a has not caught up."}

  - interval: 15s
    input_series:
      - {series: 'gridmarket_shard_backlog_seconds{job="gridmarket", instance="a", shard="1"}', values: 0x80}
      - {series: 'gridmarket_shard_backlog_seconds{job="gridmarket", instance="b", shard="1"}', values: 0x9 3 0x29 3x40}
      - {series: 'gridmarket_shard_backlog_seconds{job="gridmarket", instance="c", shard="1"}', values: 6x80}
    alert_rule_test:
      - {alertname: GridmarketFailoverWouldBeSlow, eval_time: 3m}
      - alertname: GridmarketFailoverWouldBeSlow
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: warning}
            exp_annotations: {summary: "No follower of shard 1 keeps up with its leader. Restart no node."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_paused{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketShardPaused, eval_time: 9m}
      - alertname: GridmarketShardPaused
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Shard 1 is paused. Run gridmarket cluster resume."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_supply_remaining_seconds{job="gridmarket", instance="a", market="gsp"}', values: 22140-60x40}
    alert_rule_test:
      - {alertname: GridmarketSupplyRunningOut, eval_time: 9m}
      - alertname: GridmarketSupplyRunningOut
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, market: "gsp", severity: critical}
            exp_annotations: {summary: "The supply of gsp ends within six hours."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_pending_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketChangePending, eval_time: 9m}
      - alertname: GridmarketChangePending
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Markets of shard 1 with a derating that is not in effect: 1."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_dropped_inputs{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketInputDropped, eval_time: 9m}
      - alertname: GridmarketInputDropped
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Inputs that shard 1 dropped after an internal error: 1."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_cut_off_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 1 1 stale}
      - {series: 'gridmarket_shard_cut_off_markets{job="gridmarket", instance="b", shard="1"}', values: _x12 1x20}
    alert_rule_test:
      - {alertname: GridmarketMarketCutOff, eval_time: 9m}
      - alertname: GridmarketMarketCutOff
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: warning}
            exp_annotations: {summary: "Markets of shard 1 without signals from their parent: 1."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_curtailments_total{job="gridmarket", instance="a"}', values: 5x4 0x4 3x30}
    alert_rule_test:
      - {alertname: GridmarketCurtailment, eval_time: 9m}
      - alertname: GridmarketCurtailment
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, severity: warning}
            exp_annotations: {summary: "Firm schedules were curtailed in the last 15 minutes."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_batch_latency_seconds_bucket{job="gridmarket", instance="a", le="0.1"}', values: 0+995x9 9900+950x30}
      - {series: 'gridmarket_batch_latency_seconds_bucket{job="gridmarket", instance="a", le="0.25"}', values: 0+1000x40}
      - {series: 'gridmarket_batch_latency_seconds_bucket{job="gridmarket", instance="a", le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - {alertname: GridmarketSlowDecisions, eval_time: 9m}
      - alertname: GridmarketSlowDecisions
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", severity: warning}
            exp_annotations: {summary: "The p99 latency of commands on a exceeds 100 ms."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_token_refused_commands_total{job="gridmarket", instance="a", token="acme"}', values: 0x3 50x5 60+10x30}
    alert_rule_test:
      - {alertname: GridmarketCommandsRefused, eval_time: 9m}
      - alertname: GridmarketCommandsRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: gridmarket, token: "acme", severity: warning}
            exp_annotations: {summary: "Commands of token acme are being refused for overload."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_http_responses_total{job="gridmarket", instance="a", status="200"}', values: 0+100x40}
      - {series: 'gridmarket_http_responses_total{job="gridmarket", instance="a", status="503"}', values: 0+1x9 50+50x30}
    alert_rule_test:
      - {alertname: GridmarketHttpErrors, eval_time: 9m}
      - alertname: GridmarketHttpErrors
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", severity: warning}
            exp_annotations: {summary: "Over 5% of the HTTP requests to a fail."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_certificate_expiry_timestamp_seconds{job="gridmarket", instance="a", certificate="node"}', values: 2592600x40}
    alert_rule_test:
      - {alertname: GridmarketCertificateExpiring, eval_time: 9m}
      - alertname: GridmarketCertificateExpiring
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", certificate: "node", severity: warning}
            exp_annotations: {summary: "The node certificate of a expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_disk_size_bytes{job="gridmarket", instance="a"}', values: 100x40}
      - {series: 'gridmarket_disk_free_bytes{job="gridmarket", instance="a"}', values: 50x9 5x30}
      - {series: 'gridmarket_shard_disk_full{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketDiskFilling, eval_time: 9m}
      - {alertname: GridmarketDiskFull, eval_time: 9m}
      - alertname: GridmarketDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: gridmarket, instance: "a", severity: warning}
            exp_annotations: {summary: "Less than a quarter of the disk of a is free."}
      - alertname: GridmarketDiskFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Shard 1 refuses new orders for lack of disk space."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_overloaded_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketMarketOverloaded, eval_time: 9m}
      - alertname: GridmarketMarketOverloaded
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Markets of shard 1 with a flow beyond their limit: 1."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_forecast_remaining_seconds{job="gridmarket", instance="a", shard="1"}', values: 22140-60x40}
    alert_rule_test:
      - {alertname: GridmarketForecastRunningOut, eval_time: 24m}
      - alertname: GridmarketForecastRunningOut
        eval_time: 26m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: warning}
            exp_annotations: {summary: "A base-load forecast of shard 1 ends within six hours."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_missing_forecast_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: GridmarketForecastMissing, eval_time: 24m}
      - alertname: GridmarketForecastMissing
        eval_time: 26m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: warning}
            exp_annotations: {summary: "A market of shard 1 trades on an assumed base load."}

  - interval: 1m
    input_series:
      - {series: 'gridmarket_shard_measured_overload_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 2x10}
      - {series: 'gridmarket_shard_stale_measurement_markets{job="gridmarket", instance="a", shard="1"}', values: 0x9 3x10}
    alert_rule_test:
      - {alertname: GridmarketMeasuredOverload, eval_time: 9m}
      - alertname: GridmarketMeasuredOverload
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: critical}
            exp_annotations: {summary: "Markets of shard 1 with a measured flow beyond their limit: 2."}
      - {alertname: GridmarketMeasurementStale, eval_time: 10m}
      - alertname: GridmarketMeasurementStale
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: gridmarket, shard: "1", severity: warning}
            exp_annotations: {summary: "Markets of shard 1 whose meter is silent or late: 3."}
