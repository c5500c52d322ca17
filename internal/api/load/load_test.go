package load

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

func recordCall(s *Sampler, key string, cost int64) {
	if draw, isSampled := s.Draw(cost); isSampled {
		s.Add(draw, Event{Counts: Counts{Calls: 1}, Key: key})
	}
}

func TestInventedPrefixesNeitherHideALargeOneNorUseMemory(t *testing.T) {
	const callsPerSecond, seconds = 100_000, 2 * bucketCount
	now := time.Unix(0, 0)
	s := NewSampler(now)
	for second := range seconds {
		for index := range callsPerSecond {
			recordCall(s, fmt.Sprint("/", second, "-", index, "/key"), 4<<10)
			if index%2 == 0 {
				recordCall(s, fmt.Sprint("/flood/", index, "/key"), 4<<10)
			}
		}
		recordCall(s, "/rare/key", 100<<20)
		now = now.Add(BucketDuration)
		s.Rotate(now)
	}
	sampleCount := 0
	s.visitEvents(now, func(*Event, float64) { sampleCount++ })
	if sampleCount > bucketCount*maxBucketSampleCount {
		t.Errorf("%d samples are kept, expected at most %d", sampleCount, bucketCount*maxBucketSampleCount)
	}
	query := Query{By: ByPrefix, Depth: 3}
	report := MergeReports([]Report{s.BuildReport(now, query), s.BuildReport(now, query)})
	report.Truncate(query, 2)
	if report.Rows[0].Name != "/flood/" || report.Rows[1].Name != "/rare/" {
		t.Fatalf("rows=%v, expected /flood/ and /rare/", report.Rows)
	}
	// The tolerance is about seven standard deviations.
	for expected, calls := range map[float64]float64{callsPerSecond: report.Rows[0].Calls, 2: report.Rows[1].Calls, 2 * callsPerSecond: report.Others.Calls} {
		if math.Abs(calls/expected-1) > 0.35 {
			t.Errorf("calls=%.0f, expected about %.0f", calls, expected)
		}
	}
	for range bucketCount {
		s.Rotate(now)
	}
	recordCall(s, "/quiet/a/b/key", 1)
	if rows := s.BuildReport(now, Query{By: ByPrefix, Prefix: "/quiet/", Depth: 1}).Rows; !slices.Equal(rows, []Row{{"/quiet/a/", Counts{Cost: 1, Calls: 1}}}) {
		t.Errorf("rows=%v after the flood, expected exactly one call of /quiet/a/", rows)
	}
}

func FuzzEventScannerAgreesWithTheDecoder(f *testing.F) {
	f.Add([]byte("/key"), uint8(3), uint8(0))
	f.Add(bytes.Repeat([]byte{0xff}, 300), uint8(200), uint8(6))
	f.Add([]byte("\x5a\x7f\x12\x7f\x0a"), uint8(0), uint8(255))
	f.Fuzz(func(t *testing.T, key []byte, eventCount, partBytes uint8) {
		var malformed, scanner EventScanner
		_, _ = malformed.Write(key)
		malformed.GetFirstKey()
		response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 9}, WatchId: -1}
		for index := range eventCount {
			response.Events = append(response.Events, &mvccpb.Event{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: slices.Concat(key, []byte{index}), Value: key}})
		}
		encoded, _ := proto.Marshal(response)
		for part := range slices.Chunk(encoded, 1+int(partBytes)) {
			_, _ = scanner.Write(part)
		}
		expectedKey, foundKey := append(key, 0)[:min(len(key)+1, MaxNameBytes)], scanner.GetFirstKey()
		if scanner.EventCount != int(eventCount) || eventCount > 0 && !bytes.Equal(foundKey[:min(len(foundKey), MaxNameBytes)], expectedKey) {
			t.Errorf("found %d events and key %q, expected %d and %q", scanner.EventCount, foundKey, eventCount, expectedKey)
		}
	})
}

// BenchmarkSampler includes the sorts of a member with 100,000 calls a second.
func BenchmarkSampler(b *testing.B) {
	s := NewSampler(time.Now())
	for index := 1; b.Loop(); index++ {
		recordCall(s, "/registry/pods/default/name", 4<<10)
		if index%100_000 == 0 {
			s.Rotate(time.Now())
		}
	}
}
