# Bug 202: changes of `SETTINGS_HEADER_TABLE_SIZE` crashed a member

- **Found by** the model tester `stress`.
- **Cause:** the HTTP/2 server in Go 1.26.8's net/http resizes its HPACK encoder while another goroutine writes headers.
- **Fix:** those connections use the server of `golang.org/x/net/http2`, which defers the change until no frame is being written.
- **Test:** `TestHeaderTableSizeChangesBetweenRequests`, for each scheme of a member and of a proxy. It also checks which server runs.
- **Cost:** none known.
