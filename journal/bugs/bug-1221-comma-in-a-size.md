# Bug 1221: `--max-bytes 1,5GiB` set 15 GiB (fixed)

- **Found by** a model tester that typed sizes as people do.
- **Cause.** `humanize.ParseBytes` drops commas. It also truncates a fraction of bytes, so `1.500` was one byte.
- **Fix.** A size with a comma, or with a decimal point and no unit, is rejected. Each mark separates thousands in one locale and fractions in another, so no reading of `1,500` is safe. No other flag parses units.
- **Test.** `TestSizeIsReadAsTypedOrRejected` in `cmd/steadykv`.
