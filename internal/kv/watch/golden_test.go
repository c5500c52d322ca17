package watch

import (
	"testing"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	source, stream := newTestStream(Config{})
	source.write([]byte("value"), "a", "b")
	source.write(nil, "a")
	request := encodeRemoteRequest(remoteRequest{2, 3, true, []keyrange.Range{{Key: []byte("a"), End: []byte("c")}}})
	testgolden.Compare(t, "0.2.0/history_request", request)
	response, err := stream.hub.ServeRemote(request)
	if err != nil {
		t.Fatal(err)
	}
	testgolden.Compare(t, "0.2.0/history_response", response)
}
