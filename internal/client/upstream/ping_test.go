package upstream

import (
	"io"
	"testing"
	"testing/synctest"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

func TestPingOnALostConnectionHasNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := grpcclient.NewPolled("member")
		go func() {
			synctest.Wait()
			connection.Close(io.EOF)
		}()
		if hasResponse, _ := new(Cluster).pingConnection(connection); hasResponse {
			t.Error("the loss of the connection counts as a response")
		}
	})
}
