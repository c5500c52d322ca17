package watch

import (
	"reflect"
	"testing"

	"steadykv/internal/knownbug"
	"steadykv/internal/watchrelay"
)

func TestDetachKeepsAnUnansweredProgressRequest(t *testing.T) {
	knownbug.ExpectFailure(t, 313, "omits the progress request")
	detachLaggingStream := func(requestCount int) watchrelay.Handover {
		source, stream := newTestStream(Config{})
		source.write(testValue, "a")
		runSteps(t, stream.hub)
		stream.Create(newRequest("a", 2))
		for range requestCount {
			stream.RequestProgress()
		}
		return stream.Detach()
	}
	if reflect.DeepEqual(detachLaggingStream(0), detachLaggingStream(1)) {
		t.Error("the handover omits the progress request")
	}
}
