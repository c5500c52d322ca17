package api

import (
	"time"

	"steadykv.example/steadykv/internal/api/serving"
)

// maxReplayWait bounds waitForReplayedRequest, because a stream need not have a request.
const maxReplayWait = time.Second

// waitForReplayedRequest must precede the rejection or redirect of a new watch stream. The stream may be gRPC's repetition
// of a rejected one. If it ends before gRPC has sent its request again, clientv3 gets io.EOF and closes all its watches.
// KeepAliveOnce likewise returns io.EOF if its stream ends before it has sent the request.
func (c *call) waitForReplayedRequest() (hasRequest bool) {
	expectsRequest := c.isWatch() || serving.MayBeSingleRenewal(c.ctx)
	return expectsRequest && c.isRetriedByClient() && c.connection.IsPolled() && c.WaitForRequestData(maxReplayWait)
}
