# Alerts for `steadykv backup run --listen-metrics HOST:PORT`. Load them only where it runs.
groups:
  - name: steadykv-backup
    rules:
      - alert: SteadykvBackupLate
        # One of two writers is enough. The delay covers a first full backup.
        expr: min by (job) (steadykv_backup_age_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The latest restorable state of {{ $labels.job }} is {{ $value | humanizeDuration }} old; read the backup's log."
          runbook: docs/runbooks.md#steadykvbackuplate
      - alert: SteadykvBackupNotRunning
        expr: absent(steadykv_backup_age_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No continuous backup reports metrics."
          runbook: docs/runbooks.md#steadykvbackupnotrunning
      - alert: SteadykvBackupMaintenanceFailing
        expr: increase(steadykv_backup_failures_total{kind!="increment"}[20m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps failing at {{ $labels.kind }}, so restores take longer or the destination fills."
          runbook: docs/runbooks.md#steadykvbackupmaintenancefailing
