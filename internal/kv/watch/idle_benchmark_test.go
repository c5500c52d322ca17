package watch

import (
	"fmt"
	"testing"
)

// BenchmarkRecordIdleWatches measures one compaction with 300,000 idle watches of distinct keys.
func BenchmarkRecordIdleWatches(b *testing.B) {
	source, stream := newTestStream(Config{})
	stream.MarkClientV3()
	for index := range 300_000 {
		stream.Create(newRequest(fmt.Sprintf("/registry/pods/%d", index), 0))
	}
	for b.Loop() {
		source.write(testValue, "other")
		source.write(testValue, "other")
		stream.hub.Dispatch()
		source.compact(source.Revision())
		stream.hub.RecordIdleWatches()
	}
}
