# Prometheus alert rules for one cluster, scraped as the job "weir". Each runbook is a heading in
# docs/operations.md. The ages assume the default seal.interval of 60 s.
groups:
  - name: weir
    rules:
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
          sum by (reason) (rate(weir_refusals_total{reason=~"log_full|queue_full|no_majority"}[1m])) > 0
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
          runbook: Watching it
