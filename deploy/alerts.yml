# Prometheus alert rules for one cluster, scraped as the job "weir". Each runbook is a heading in
# docs/operations.md or docs/disasters.md. The ages assume the default seal.interval of 60 s.
groups:
  - name: weir
    rules:
      # Every other page needs a series that only a live broker has.
      - alert: WeirClusterIsDown
        expr: absent(weir_ready{job="weir"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No broker serves clients, or none can be scraped.
          runbook: A lost majority

      - alert: WeirShardHasNoLeader
        expr: max by (shard) (weir_shard_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} has no leader, so its requests are refused.
          runbook: A lost majority

      - alert: WeirLogWillFill
        expr: weir_shard_until_full_seconds < 300 and weir_shard_unsealed_age_seconds > 90
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} is not sealing, and will be full within five minutes.
          runbook: A slow bucket

      - alert: WeirProducersHeldBack
        expr: weir_shard_fullness_ratio > 0.7
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The log of shard {{ $labels.shard }} is so full that producers are slowed.
          runbook: A full log

      - alert: WeirProducesRefused
        expr: >
          sum by (reason) (rate(weir_refusals_total{reason=~"log_full|queue_full|no_majority|too_few_voters"}[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Requests keep being refused with {{ $labels.reason }}.
          runbook: A full log

      - alert: WeirDiskIsShort
        expr: weir_log_attainable_bytes < weir_log_capacity_bytes / 2
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The disk of {{ $labels.instance }} has room for less than half of log.capacity.
          runbook: A full disk

      - alert: WeirSealingIsBehind
        expr: weir_shard_unsealed_age_seconds > 300
        labels: {severity: warn}
        annotations:
          summary: Shard {{ $labels.shard }} has had records waiting for the bucket for five minutes.
          runbook: A slow bucket

      - alert: WeirBucketErrors
        expr: sum(rate(weir_bucket_errors_total[5m])) / sum(rate(weir_bucket_requests_total[5m])) > 0.1
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: More than a tenth of the requests to the bucket fail.
          runbook: A slow bucket

      - alert: WeirBrokerDown
        expr: up{job="weir"} == 0 or weir_ready == 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: The broker at {{ $labels.instance }} serves no clients.
          runbook: A lost disk

      - alert: WeirReplicaBehind
        expr: max by (shard) (weir_shard_replicas_behind) > 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Shard {{ $labels.shard }} is short of a replica, and one more loss may stop it.
          runbook: A lost disk

      - alert: WeirLogIsDamaged
        expr: increase(weir_log_damage_found_total[1h]) > 0 or weir_log_damage_found_total > weir_log_damage_repaired_total
        labels: {severity: warn}
        annotations:
          summary: The disk of the broker at {{ $labels.instance }} has damaged its log.
          runbook: A damaged log

      - alert: WeirAcknowledgementsAreSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(weir_ack_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The broker at {{ $labels.instance }} takes over 20 ms to acknowledge, at p99.
          runbook: Slow acknowledgements

      - alert: WeirLeadersKeepChanging
        expr: sum(increase(weir_elections_total[15m])) > 10 * count(count by (shard) (weir_shard_has_leader))
        labels: {severity: warn}
        annotations:
          summary: Shards changed leader more than ten times each in a quarter of an hour.
          runbook: Slow acknowledgements

      - alert: WeirBucketIsSlow
        expr: histogram_quantile(0.9, sum by (operation, le) (rate(weir_bucket_request_seconds_bucket{operation=~"put|get"}[5m]))) > 2.5
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The bucket takes over 2.5 s to answer one {{ $labels.operation }} in ten.
          runbook: A slow bucket

      # A certificate that is renewed daily needs a shorter time here.
      - alert: WeirCertificateExpiresSoon
        expr: weir_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warn}
        annotations:
          summary: The certificate in [{{ $labels.section }}] of the broker at {{ $labels.instance }} expires within two weeks.
          runbook: Clients that are turned away

      - alert: WeirCertificateHasAllButExpired
        expr: weir_certificate_expiry_timestamp_seconds - time() < 6 * 3600
        labels: {severity: page}
        annotations:
          summary: Within six hours, clients will refuse the certificate of the broker at {{ $labels.instance }}.
          runbook: Clients that are turned away

      - alert: WeirConnectionsNearTheLimit
        expr: weir_connections{state="serving"} / ignoring (state) weir_connections_limit > 0.8
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: The broker at {{ $labels.instance }} has over 80% of the connections that it can hold.
          runbook: Clients that are turned away

      - alert: WeirLoginsFail
        expr: sum by (reason) (rate(weir_failed_logins_total{reason=~"wrong_password|no_login|tls"}[5m])) > 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: More than one login a second fails, with {{ $labels.reason }}.
          runbook: Clients that are turned away

      - alert: WeirRequestsDenied
        expr: sum by (resource) (rate(weir_denials_total[5m])) > 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: Users keep asking for a {{ $labels.resource }} that their ACLs do not allow.
          runbook: Clients that are turned away

      - alert: WeirReadOnly
        expr: min(weir_writable) == 0
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: The cluster is read-only. If it has been restored, it has not been resumed.
          runbook: A restore

      - alert: WeirReportsTrouble
        expr: weir_troubles > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: The broker at {{ $labels.instance }} reports a trouble, which `weir status` explains.
          runbook: Runbooks
