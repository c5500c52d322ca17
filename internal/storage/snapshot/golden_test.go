package snapshot

import (
	"testing"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	sent := request{isFinal: true, minIndex: 1, importedIndex: 2, importedTerm: 3, chunks: mvcc.ChunkRequest{IsHistory: true}}
	testgolden.Compare(t, "0.2.0/request", sent.encode())
	responded := response{bodyKind: bodyCompressedRecord, summary: mvcc.ChunkSummary{IsLast: true, CoveredKeys: 1, RemainingKeys: 2, ChangedBytes: 3}, appliedBytes: 4, body: []byte("body")}
	testgolden.Compare(t, "0.2.0/response", responded.encode())
}
