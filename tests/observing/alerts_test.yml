# For `promtool test rules`. Each story lists every alert that fires, so a false alarm fails too.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a busy, healthy cluster raises nothing, although its log would fill soon without sealing
    interval: 15s
    input_series:
      - &ready {series: 'weir_ready{job="weir", instance="z"}', values: 1x400}
      - {series: 'up{job="weir", instance="a"}', values: 1x200}
      - {series: 'weir_shard_has_leader{instance="a", shard="0"}', values: 1x20 0 1x180}
      - {series: 'weir_shard_until_full_seconds{shard="0"}', values: 250x200}
      - {series: 'weir_shard_unsealed_age_seconds{shard="0"}', values: 61x200}
      - {series: 'weir_shard_fullness_ratio{shard="0"}', values: 0.1x200}
      - {series: 'weir_refusals_total{reason="not_leader"}', values: 0+100x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="0.005"}', values: 0+999x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="0.05"}', values: 0+1000x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x200}
      - {series: weir_certificate_expiry_timestamp_seconds, values: 2600000x200}
      - {series: 'weir_connections{instance="a", state="serving"}', values: 700x200}
      - {series: 'weir_connections_limit{instance="a"}', values: 1000x200}
      - {series: 'weir_failed_logins_total{reason="socket"}', values: 0+100x200}
      - {series: 'weir_failed_logins_total{reason="wrong_password"}', values: 0+1x200}
      - {series: 'weir_denials_total{resource="topic"}', values: 0+1x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="put", le="0.5"}', values: 0+95x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="put", le="5"}', values: 0+100x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="put", le="+Inf"}', values: 0+100x200}
    promql_expr_test:
      - expr: &ever count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 45m
        exp_samples: []

  - name: something else fills a disk
    interval: 15s
    input_series:
      - *ready
      - {series: 'weir_log_capacity_bytes{instance="a"}', values: 64e9x200}
      - {series: 'weir_log_attainable_bytes{instance="a"}', values: 64e9x20 2e9x180}
    promql_expr_test:
      - expr: *ever
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="WeirDiskIsShort"}', value: 1}

  - name: the bucket goes down, and the log fills
    interval: 15s
    input_series:
      - *ready
      - {series: 'weir_shard_until_full_seconds{shard="0"}', values: 390-15x26 0x100}
      - {series: 'weir_shard_unsealed_age_seconds{shard="0"}', values: 0+15x126}
      - {series: 'weir_shard_fullness_ratio{shard="0"}', values: 0+0.033x26 0.88x100}
      - {series: 'weir_refusals_total{reason="log_full"}', values: 0x26 0+100x100}
      - {series: weir_bucket_errors_total, values: 0+10x126}
      - {series: weir_bucket_requests_total, values: 0+10x126}
      - {series: weir_troubles, values: 1x126}
    promql_expr_test:
      - expr: *ever
        eval_time: 2m
        exp_samples: [{labels: '{alertname="WeirLogWillFill"}', value: 1}]
      - expr: *ever
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="WeirLogWillFill"}', value: 1}
          - {labels: '{alertname="WeirSealingIsBehind"}', value: 1}
          - {labels: '{alertname="WeirProducersHeldBack"}', value: 1}
          - {labels: '{alertname="WeirProducesRefused"}', value: 1}
          - {labels: '{alertname="WeirBucketErrors"}', value: 1}
          - {labels: '{alertname="WeirReportsTrouble"}', value: 1}

  - name: a broker that is cut off sees no leader, but the others do
    interval: 15s
    input_series:
      - *ready
      - {series: 'up{job="weir", instance="c"}', values: 0x100}
      - {series: 'weir_shard_has_leader{instance="a", shard="0"}', values: 1x100}
      - {series: 'weir_shard_has_leader{instance="b", shard="0"}', values: 0x100}
      - {series: 'weir_shard_replicas_behind{instance="a", shard="0"}', values: 1x100}
    promql_expr_test:
      - expr: *ever
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="WeirBrokerDown"}', value: 1}
          - {labels: '{alertname="WeirReplicaBehind"}', value: 1}

  - name: a sick cluster, restored and never resumed
    interval: 15s
    input_series:
      - *ready
      - {series: 'weir_shard_has_leader{instance="a", shard="0"}', values: 0x200}
      - {series: weir_elections_total, values: 0+1x200}
      - {series: weir_writable, values: 0x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="0.02"}', values: 0+900x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="0.05"}', values: 0+1000x200}
      - {series: 'weir_ack_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x200}
    promql_expr_test:
      - expr: *ever
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="WeirShardHasNoLeader"}', value: 1}
          - {labels: '{alertname="WeirLeadersKeepChanging"}', value: 1}
          - {labels: '{alertname="WeirReadOnly"}', value: 1}
          - {labels: '{alertname="WeirAcknowledgementsAreSlow"}', value: 1}

  - name: clients are turned away, the bucket drags, and nobody renews the certificate
    interval: 15s
    input_series:
      - *ready
      - {series: weir_certificate_expiry_timestamp_seconds, values: 23400x200}
      - {series: 'weir_connections{instance="a", state="serving"}', values: 900x200}
      - {series: 'weir_connections_limit{instance="a"}', values: 1000x200}
      - {series: 'weir_failed_logins_total{reason="wrong_password"}', values: 0+100x200}
      - {series: 'weir_denials_total{resource="topic"}', values: 0+100x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="get", le="2.5"}', values: 0+50x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="get", le="5"}', values: 0+60x200}
      - {series: 'weir_bucket_request_seconds_bucket{operation="get", le="+Inf"}', values: 0+100x200}
    promql_expr_test:
      - expr: *ever
        eval_time: 5m
        exp_samples: [{labels: '{alertname="WeirCertificateExpiresSoon"}', value: 1}]
      - expr: *ever
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="WeirCertificateExpiresSoon"}', value: 1}
          - {labels: '{alertname="WeirCertificateHasAllButExpired"}', value: 1}
          - {labels: '{alertname="WeirConnectionsNearTheLimit"}', value: 1}
          - {labels: '{alertname="WeirLoginsFail"}', value: 1}
          - {labels: '{alertname="WeirRequestsDenied"}', value: 1}
          - {labels: '{alertname="WeirBucketIsSlow"}', value: 1}

  - name: every broker is down
    interval: 15s
    input_series:
      - {series: 'up{job="weir", instance="a"}', values: 1x20 0x180}
      - {series: 'weir_ready{job="weir", instance="a"}', values: 1x20 stale}
    promql_expr_test:
      - expr: *ever
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="WeirBrokerDown"}', value: 1}
          - {labels: '{alertname="WeirClusterIsDown"}', value: 1}
