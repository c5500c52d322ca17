package api

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestOnlyFiveVotersHoldIdleRecordsOfOthers(t *testing.T) {
	var configuration raft.Configuration
	for id := range uint64(20) {
		configuration.Members = append(configuration.Members, raft.Member{ID: id + 1, IsLearner: id%2 == 0})
	}
	if actual, expected := selectHolders(&configuration), []uint64{2, 4, 6, 8, 10}; !slices.Equal(actual, expected) {
		t.Errorf("the holders are %v, expected %v", actual, expected)
	}
}
