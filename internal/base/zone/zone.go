// Package zone validates the names of failure domains, and carries them to clients in etcd's member list.
package zone

import (
	"fmt"
	"regexp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// memberField is a string field of pb.Member that etcd does not define. Other clients ignore it.
const memberField protowire.Number = 1001

// namePattern admits every value of a Kubernetes label, such as topology.kubernetes.io/zone.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,63}$`)

// Validate returns an error unless name is a zone, or empty for none.
func Validate(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("zone %.80q must have at most 63 letters, digits, '.', '_' or '-'", name)
	}
	return nil
}

// AddToMember makes member carry name. A learner carries even an empty one, for IsReplica.
func AddToMember(member *pb.Member, name string) {
	if name != "" || member.IsLearner {
		member.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, memberField, protowire.BytesType), name))
	}
}

// ReadFromMember returns the zone of a listed member. It is empty if the member has none, and for etcd and release 0.4.0.
func ReadFromMember(member *pb.Member) string {
	name, _ := findZone(member)
	return name
}

// IsReplica reports whether a listed member is a learner that serves clients. Those of etcd reject them.
func IsReplica(member *pb.Member) bool {
	_, isFound := findZone(member)
	return member.IsLearner && isFound
}

func findZone(member *pb.Member) (name string, isFound bool) {
	fields := member.ProtoReflect().GetUnknown()
	for len(fields) > 0 {
		number, wireType, fieldLength := protowire.ConsumeField(fields)
		if fieldLength < 0 {
			break
		}
		if number == memberField && wireType == protowire.BytesType {
			name, _ := protowire.ConsumeString(fields[protowire.SizeTag(number):fieldLength])
			return name, true
		}
		fields = fields[fieldLength:]
	}
	return "", false
}
