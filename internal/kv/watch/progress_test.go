package watch

import "testing"

func TestFinishSendsNoProgressAtRevisionOfEvent(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("b", 0))
	source.write(testValue, "a")
	source.write(testValue, "b")
	runSteps(t, stream.hub)
	stream.Finish()
	expectResponses(t, stream, "0@1 created", "1@1 created", "0@2 PUT:a@2", "1@3 PUT:b@3", "0@3")
}

func TestProgressBelowAStartRevisionRequiresAllowEarlyProgress(t *testing.T) {
	source, stream := newTestStream(Config{})
	stream.Create(newRequest("a", 0))
	stream.Create(newRequest("a", 9))
	stream.RequestProgress()
	expectResponses(t, stream, "0@1 created", "1@1 created")
	stream.AllowEarlyProgress()
	source.write(testValue, "a")
	stream.RequestProgress()
	expectResponses(t, stream, "0@2 PUT:a@2", "-1@2")
}
