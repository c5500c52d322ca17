# Bug 303: JSON streams leaked memory until the member or proxy hung

- **Found by** the model testers `streams`, `contracts` and `stress`.
- **Causes:** a duplicate that a relay dropped stayed reserved, because reservations were matched to writes by size. Answered
  requests stayed charged. A malformed watch kept its connection. The limit of 8 MiB applied to the sum of a stream's requests.
- **Fix:** reservations have sequence numbers, and that of a dropped message is released. A request is charged until it is sent, and
  has its own limit. A malformed request ends its stream with an error. A call checks every 5 s whether its client has closed the socket.
- **Tests:** `internal/app/server/json_streams_test.go`.
- **Cost:** a timer for each JSON call; not measured.
