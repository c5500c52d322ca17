package zone

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestValidate(t *testing.T) {
	for name, isValid := range map[string]bool{"": true, "us-east-1a": true, "Rack_7.b": true, "a b": false, "a,b": false, "a\n": false, strings.Repeat("a", 64): false} {
		if err := Validate(name); (err == nil) != isValid {
			t.Errorf("Validate(%q) returned %v", name, err)
		}
	}
}

func FuzzMemberField(f *testing.F) {
	f.Add("a", []byte{0xca, 0x3e, 5, 'a'})
	f.Fuzz(func(t *testing.T, name string, unknownFields []byte) {
		sent, received := &pb.Member{ID: 1}, &pb.Member{}
		received.ProtoReflect().SetUnknown(unknownFields)
		ReadFromMember(received)
		AddToMember(sent, name)
		encoded, _ := proto.Marshal(sent)
		if err := proto.Unmarshal(encoded, received); err != nil || ReadFromMember(received) != name {
			t.Errorf("received zone %q, %v, expected %q", ReadFromMember(received), err, name)
		}
	})
}
