package api

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// Release 0.5.0 accepted such a name, so a cluster's membership can have one.
func TestMemberWhoseNameIsNotUTF8CanBeListed(t *testing.T) {
	member := convertMember(raft.Member{ID: 1, Name: "m\xfcnchen"})
	if _, err := proto.Marshal(member); err != nil || member.Name != "m?nchen" {
		t.Errorf("name=%q and err=%v, expected m?nchen and nil", member.Name, err)
	}
}
