# Rules for `steadykv proxy`. Scrape the proxies in a job of their own.
groups:
  - name: steadykv-proxy
    rules:
      - alert: SteadykvProxyNotReady
        expr: steadykv_proxy_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no member that serves."
          runbook: docs/runbooks.md#steadykvproxynotready
      - alert: SteadykvProxyWritesFailing
        expr: rate(steadykv_proxy_unknown_outcomes_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes through {{ $labels.instance }} keep ending with an unknown outcome."
          runbook: docs/runbooks.md#steadykvproxywritesfailing
