package api

import "time"

// maxReplayWait bounds waitForReplayedRequest, because a stream need not have a request.
const maxReplayWait = time.Second

// waitForReplayedRequest must precede the refusal or redirect of a new watch stream. The stream may be gRPC's repetition
// of a refused one. If it ends before gRPC has sent its request again, clientv3 gets io.EOF and closes all its watches.
func (c *call) waitForReplayedRequest() {
	if c.isWatch() && c.isRetriedByClient() && c.connection.IsPolled() {
		c.WaitForRequestData(maxReplayWait)
	}
}
