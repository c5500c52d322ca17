version: "2"
run:
  timeout: 10m
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - errorlint
    - forbidigo
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
  settings:
    forbidigo:
      forbid:
        - pattern: '\.Unix(Nano|Micro|Milli)$'
          msg: the wall clock can step; keep a time.Time, which has a monotonic reading
  exclusions:
    rules:
      - path: ^(internal/testing/bench|test)/|_test\.go$
        linters: [forbidigo]
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
