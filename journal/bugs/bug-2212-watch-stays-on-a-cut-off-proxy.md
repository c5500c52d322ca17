# Bug 2212: a watch of the Go package stayed silent on a proxy that was cut off (fixed)

- **Found by** a model tester, in 2 of 2 runs beside a healthy proxy. 0.5.0's package delivered after 2.3 s, because it used the members directly.
- **Cause, fix and test** are those of [bug 1275](bug-1275-watch-on-a-cut-off-etcd-member.md).
