package watch

import (
	"context"
	"fmt"
	"slices"
	"testing"
)

// writeRevisionsWithGap writes one, largeCount and one event at the revisions 2 to 4, which only the peer has.
func writeRevisionsWithGap(source *fakeSource, largeCount int) (expectedEvents []string) {
	var keys []string
	for i := range largeCount {
		keys = append(keys, fmt.Sprintf("b%03d", i))
	}
	for i, revisionKeys := range [][]string{{"a"}, keys, {"c"}} {
		source.write(testValue, revisionKeys...)
		for _, key := range revisionKeys {
			expectedEvents = append(expectedEvents, fmt.Sprintf("%s@%d", key, 2+i))
		}
	}
	source.firstAvailable = source.Revision() + 1
	return expectedEvents
}

func receiveEventsByWatch(t *testing.T, stream *Stream) map[int64][]string {
	events := map[int64][]string{}
	for _, response := range receiveAll(t, stream) {
		for _, event := range response.Events {
			events[response.WatchId] = append(events[response.WatchId], fmt.Sprintf("%s@%d", event.Kv.Key, event.Kv.ModRevision))
		}
	}
	return events
}

func TestLargeRevisionInTheGapIsReadFromAPeer(t *testing.T) {
	source, stream := newTestStream(Config{})
	expected := writeRevisionsWithGap(source, 100)
	stream.Create(newWideRequest(2))
	stream.Create(newRequest("b050", 2))
	stream.Create(newRequest("c", 2))
	actual := receiveEventsByWatch(t, stream)
	if !slices.Equal(actual[0], expected) || !slices.Equal(actual[1], []string{"b050@3"}) || !slices.Equal(actual[2], []string{"c@4"}) {
		t.Errorf("events by watch ID = %v, expected %v, b050@3 and c@4", actual, expected)
	}
}

func TestUnloadedEventsInTheGapAreReadFromAPeer(t *testing.T) {
	source, stream := newTestStream(Config{})
	expected := writeRevisionsWithGap(source, 10)
	stream.Create(newWideRequest(2))
	runSteps(t, stream.hub)
	stream.unloadQueue()
	if actual := receiveEventsByWatch(t, stream)[0]; !slices.Equal(actual, expected) {
		t.Errorf("events = %v, expected %v", actual, expected)
	}
}

func FuzzRemoteChunkMessages(f *testing.F) {
	source, stream := newTestStream(Config{MaxStepChanges: 3})
	writeRevisionsWithGap(source, 10)
	source.firstAvailable = 0
	key := chunkKey{key: "a", rangeEnd: "z", revision: 2, lastRevision: 4}
	response, err := stream.hub.ServeRemote(encodeChunkRequest(key))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encodeChunkRequest(key))
	f.Add(response)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, next, err := decodeChunkResponse(data, key); err == nil && (next == key || next.revision < key.revision) {
			t.Errorf("the accepted next piece %+v does not follow %+v", next, key)
		}
		if response, err := stream.hub.serveRemoteChunk(data); err == nil {
			request, _ := decodeChunkRequest(data)
			if _, _, err := decodeChunkResponse(response, request); err != nil {
				t.Errorf("the response to %+v is rejected: %v", request, err)
			}
		}
	})
}

func TestManyWatchesShareTheMatchingOfALargeRevisionInTheGap(t *testing.T) {
	const watchCount = maxReplayRanges + 1
	source, stream := newTestStream(Config{})
	writeRevisionsWithGap(source, 100)
	fetch, fetchCount := stream.hub.config.FetchRemote, 0
	stream.hub.config.FetchRemote = func(ctx context.Context, request []byte) ([]byte, error) {
		fetchCount++
		return fetch(ctx, request)
	}
	stream.Create(newRequest("b099", 2))
	for i := range watchCount {
		stream.Create(newRequest(fmt.Sprint("other", i), 2))
	}
	if actual := receiveEventsByWatch(t, stream); len(actual) != 1 || !slices.Equal(actual[0], []string{"b099@3"}) || fetchCount > watchCount/2 {
		t.Errorf("events by watch ID = %v after %d fetches, expected b099@3 after at most %d", actual, fetchCount, watchCount/2)
	}
}
