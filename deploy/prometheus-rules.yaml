# The rules assume one Prometheus job per cluster, with "steadykv" or "etcd" in its name. That name must not end in "backup" or "proxy".
groups:
  - name: steadykv
    rules:
      - alert: SteadykvMemberDown
        expr: up{job=~".*(etcd|steadykv).*"} == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: docs/runbooks.md#steadykvmemberdown
      - alert: SteadykvMajorityDown
        expr: avg by (job) (up{job=~".*(etcd|steadykv).*", job!~".*(backup|proxy)"}) <= 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "At least half of the members cannot be scraped."
          runbook: docs/runbooks.md#steadykvmajoritydown
      - alert: SteadykvCommitsBlocked
        expr: max by (job) (max_over_time(steadykv_commits_blocked[30s])) == 1
        for: 90s
        labels: {severity: critical}
        annotations:
          summary: "Full or hung disks let no write commit; steadykv status names the members."
          runbook: docs/runbooks.md#steadykvcommitsblocked
      - alert: SteadykvDiskKeepsFailing
        expr: changes(steadykv_last_repair_timestamp_seconds[15m]) > 2 or sum_over_time(steadykv_disk_failing[3m]) > 1 and avg_over_time(steadykv_disk_failing[3m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a full or failing disk, or restarts repeatedly after disk errors."
          runbook: docs/runbooks.md#steadykvdiskkeepsfailing
      - alert: SteadykvNoLeader
        expr: etcd_server_has_leader{job=~".*(etcd|steadykv).*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} knows no leader."
          runbook: docs/runbooks.md#steadykvnoleader
      - alert: SteadykvNoMemberStarted
        expr: count by (job) (steadykv_disk_failing) unless on (job) etcd_server_has_leader
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No running member has started; steadykv status names the cause."
          runbook: docs/runbooks.md#steadykvnomemberstarted
      - alert: SteadykvMemberNotStarted
        expr: steadykv_disk_failing unless on (job, instance) etcd_server_has_leader
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still loading its data or waiting for the initial members."
          runbook: docs/runbooks.md#steadykvmembernotstarted
      - alert: SteadykvDisksNeedAcceptance
        expr: max by (job) (steadykv_needs_command{command="steadykv member accept-unverified-disks"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Too few members have a verified disk for a quorum. Start the others, or run: steadykv member accept-unverified-disks"
          runbook: docs/runbooks.md#steadykvdisksneedacceptance
      - alert: SteadykvNeedsOperator
        expr: steadykv_needs_operator == 1 unless on (job, instance) steadykv_needs_command == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few members have a current disk to elect a leader; steadykv status names the command."
          runbook: docs/runbooks.md#steadykvneedsoperator
      - alert: SteadykvMemberDegraded
        expr: max without (condition) (max_over_time(steadykv_degraded[1m])) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is degraded; steadykv status names the condition."
          runbook: docs/runbooks.md#steadykvmemberdegraded
      - alert: SteadykvMemberNotServing
        expr: steadykv_serving_mode > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sends its clients to other members."
          runbook: docs/runbooks.md#steadykvmembernotserving
      - alert: SteadykvAllDisksSlow
        expr: min by (job) (histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket{job=~".*(etcd|steadykv).*"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The sync p99 of every member is at least {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#steadykvalldisksslow
      - alert: SteadykvFrequentLeaderChanges
        expr: max by (job) (increase(etcd_server_leader_changes_seen_total{job=~".*(etcd|steadykv).*"}[15m])) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader changed {{ $value | humanize }} times in 15 minutes."
          runbook: docs/runbooks.md#steadykvfrequentleaderchanges
      - alert: SteadykvWritesFailing
        expr: rate(etcd_server_proposals_failed_total{job=~".*(etcd|steadykv).*"}[5m]) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} writes/s time out or are shed on {{ $labels.instance }}."
          runbook: docs/runbooks.md#steadykvwritesfailing
      - alert: SteadykvQuotaNearlyFull
        expr: steadykv_quota_used_ratio > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota."
          runbook: docs/runbooks.md#steadykvquotanearlyfull
      - alert: SteadykvAlarmActive
        expr: max by (job) (steadykv_alarms) > 0
        labels: {severity: critical}
        annotations:
          summary: "An alarm rejects writes; run etcdctl alarm list."
          runbook: docs/runbooks.md#steadykvalarmactive
      - alert: SteadykvCorruptionDetected
        expr: time() - steadykv_last_repair_timestamp_seconds < 3600 or increase(steadykv_hash_mismatches_total[1h]) > 0 or increase(steadykv_repaired_values_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data, a failed sync or a peer with different state."
          runbook: docs/runbooks.md#steadykvcorruptiondetected
      - alert: SteadykvValueUnavailable
        expr: steadykv_unavailable_values > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged values that no peer supplies; run steadykv status."
          runbook: docs/runbooks.md#steadykvvalueunavailable
      - alert: SteadykvCertificateExpiring
        expr: steadykv_expiring_certificates > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires soon, or has expired; its log names the file."
          runbook: docs/runbooks.md#steadykvcertificateexpiring
      - alert: SteadykvFileDescriptorsLow
        # Clients cannot use the last 336 descriptors.
        expr: process_open_fds{job=~".*(etcd|steadykv).*"} / (process_max_fds - 336) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of the file descriptors for clients."
          runbook: docs/runbooks.md#steadykvfiledescriptorslow
