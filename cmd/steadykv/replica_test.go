package main

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestJoinWaitsOnlyForOtherLearnersThatHaveNotStarted(t *testing.T) {
	joining := &pb.Member{IsLearner: true}
	members := []*pb.Member{{}, {IsLearner: true, ClientURLs: []string{"http://replica:2379"}}, joining}
	if delay := computeJoinDelay(members); delay != 0 {
		t.Errorf("a sole joiner waits %v, expected 0", delay)
	}
	if delay := computeJoinDelay(append(members, joining, joining)); delay != 2*joinSpacing {
		t.Errorf("a third joiner waits %v, expected %v", delay, 2*joinSpacing)
	}
}
