# Prometheus alert rules. They expect every node as a target of the job "reelfs".
# operations.md describes the remedies; start with `reelfs status`.
groups:
  - name: reelfs
    rules:
      - alert: ReelfsNodeDown
        expr: up{job="reelfs"} == 0 or reelfs_responsive == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
      - alert: ReelfsShardWithoutLeader
        expr: max by (shard) (reelfs_shard_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader."
      - alert: ReelfsShardUnderReplicated
        expr: sum(reelfs_shard_unreachable_followers) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shard replicas are unreachable and were not rebuilt."
      - alert: ReelfsReplicationLag
        expr: reelfs_shard_replication_lag_entries > 10000 and reelfs_shard_unreachable_followers == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A follower of shard {{ $labels.shard }} lacks {{ $value }} entries."
      - alert: ReelfsFrequentElections
        expr: max by (shard) (delta(reelfs_shard_term[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} changes its leader often. Check the network and the disks."
      - alert: ReelfsDiskStalled
        expr: reelfs_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk {{ $labels.path }} of {{ $labels.instance }} does not complete reads or writes."
      - alert: ReelfsDiskSlow
        expr: reelfs_disk_slow + reelfs_disk_stalled > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk {{ $labels.path }} of {{ $labels.instance }} is much slower than the others."
      - alert: ReelfsDiskFailing
        expr: max_over_time(reelfs_disk_failing[10m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk {{ $labels.path }} of {{ $labels.instance }} returns errors; reelfs status shows the last."
      - alert: ReelfsDataDiskUnavailable
        expr: reelfs_disk_serving == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} {{ $labels.path }} of {{ $labels.instance }} does not serve."
      - alert: ReelfsDiskFilling
        expr: reelfs_disk_available_bytes / reelfs_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk {{ $labels.path }} of {{ $labels.instance }} has {{ $value | humanizePercentage }} left."
      - alert: ReelfsDiskFull
        expr: reelfs_disk_low_on_space == 1 or reelfs_disk_available_bytes{disk=""} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} refuses new data."
      - alert: ReelfsDamagedChunks
        expr: increase(reelfs_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} returned damaged data."
      - alert: ReelfsScrubOverdue
        expr: reelfs_disk_scrub_age_seconds > 60 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk {{ $labels.path }} of {{ $labels.instance }} has data that was not verified for 60 days."
      - alert: ReelfsDivergentReplicas
        expr: reelfs_divergent_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicas of a shard differ; reelfs status names the node."
      - alert: ReelfsRequestsFailing
        expr: >-
          sum(rate(reelfs_operation_failures_total[2m]))
          / sum(rate(reelfs_operation_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests fail."
      - alert: ReelfsSlowMetadata
        expr: >-
          histogram_quantile(0.99, sum by (le, operation)
          (rate(reelfs_operation_duration_seconds_bucket{operation=~"lookup|getattr|create|rename"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of {{ $labels.operation }} is {{ $value | humanizeDuration }}."
      - alert: ReelfsQuotaNearlyFull
        expr: max by (path) (reelfs_quota_used_ratio) > 0.9 and max by (path) (reelfs_quota_level) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} uses {{ $value | humanizePercentage }} of its quota."
      - alert: ReelfsQuotaExceeded
        expr: max by (path) (reelfs_quota_level) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.path }} has reached its quota, so new files get EDQUOT."
