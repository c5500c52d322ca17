package upstream

import (
	"reflect"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/zone"
	"steadykv.example/steadykv/internal/client/hedging"
)

func TestOnlyLearnersOfSteadykvAreReplicas(t *testing.T) {
	voter, etcdLearner, replica := &pb.Member{ID: 1}, &pb.Member{ID: 2, IsLearner: true}, &pb.Member{ID: 3, IsLearner: true}
	zone.AddToMember(voter, "a")
	zone.AddToMember(replica, "")
	actual := new(Cluster).convertMembers(&pb.MemberListResponse{Members: []*pb.Member{voter, etcdLearner, replica}}, false)
	if expected := []hedging.Advertisement{{MemberID: 1, Zone: "a"}, {MemberID: 3, IsReplica: true}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the members are %+v, expected %+v", actual, expected)
	}
}
