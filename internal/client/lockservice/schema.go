package lockservice

import (
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"
)

// The generated messages of etcd's Lock and Election services are in its server
// module, which is not linked, so this file describes them at run time. They
// are not registered globally, because a test may link that module too.

const (
	lockServiceName     = "v3lockpb.Lock"
	electionServiceName = "v3electionpb.Election"
)

// lockMessageFields has the fields of each message, numbered from 1.
var lockMessageFields = map[string][]string{
	"Header":           {"header"},
	"LockRequest":      {"name", "lease"},
	"LockResponse":     {"header", "key"},
	"UnlockRequest":    {"key"},
	"CampaignRequest":  {"name", "lease", "value"},
	"CampaignResponse": {"header", "leader"},
	"LeaderKey":        {"name", "key", "rev", "lease"},
	"LeaderRequest":    {"name"},
	"LeaderResponse":   {"header", "kv"},
	"ProclaimRequest":  {"leader", "value"},
	"ResignRequest":    {"leader"},
	"Ticket":           {"name", "lease", "rev", "claim_rev", "signature"},
}

// lockMethod is one method of the Lock or Election service.
type lockMethod struct {
	serviceName, name string
	request, response protoreflect.Name
	serve             func(lockCall, lockMessage) error
	isStream          bool
}

var lockMethods = []lockMethod{
	{lockServiceName, "Lock", "LockRequest", "LockResponse", lockCall.lock, false},
	{lockServiceName, "Unlock", "UnlockRequest", "Header", lockCall.unlock, false},
	{electionServiceName, "Campaign", "CampaignRequest", "CampaignResponse", lockCall.campaign, false},
	{electionServiceName, "Proclaim", "ProclaimRequest", "Header", lockCall.proclaim, false},
	{electionServiceName, "Resign", "ResignRequest", "Header", lockCall.resign, false},
	{electionServiceName, "Leader", "LeaderRequest", "LeaderResponse", lockCall.getLeader, false},
	{electionServiceName, "Observe", "LeaderRequest", "LeaderResponse", lockCall.observe, true},
}

func (m lockMethod) getFullName() string { return "/" + m.serviceName + "/" + m.name }

// lockSchema creates the messages of lockMessageFields.
type lockSchema struct {
	messages protoreflect.MessageDescriptors
}

func newLockSchema() (lockSchema, error) {
	header, keyValue := (&pb.ResponseHeader{}).ProtoReflect().Descriptor(), (&mvccpb.KeyValue{}).ProtoReflect().Descriptor()
	file := &descriptorpb.FileDescriptorProto{
		Name: new("lock.proto"), Syntax: new("proto3"), Dependency: []string{header.ParentFile().Path(), keyValue.ParentFile().Path()},
	}
	messageTypes := map[string]protoreflect.FullName{"header": header.FullName(), "kv": keyValue.FullName(), "leader": "LeaderKey"}
	for _, messageName := range slices.Sorted(maps.Keys(lockMessageFields)) {
		message := &descriptorpb.DescriptorProto{Name: &messageName}
		for i, name := range lockMessageFields[messageName] {
			field := &descriptorpb.FieldDescriptorProto{Name: &name, Number: new(int32(i + 1)), Type: descriptorpb.FieldDescriptorProto_TYPE_BYTES.Enum()}
			if typeName, isMessage := messageTypes[name]; isMessage {
				field.Type, field.TypeName = descriptorpb.FieldDescriptorProto_TYPE_MESSAGE.Enum(), new("."+string(typeName))
			} else if name == "lease" || name == "rev" || name == "claim_rev" {
				field.Type = descriptorpb.FieldDescriptorProto_TYPE_INT64.Enum()
			}
			message.Field = append(message.Field, field)
		}
		file.MessageType = append(file.MessageType, message)
	}
	descriptor, err := protodesc.NewFile(file, protoregistry.GlobalFiles)
	if err != nil {
		return lockSchema{}, err
	}
	return lockSchema{descriptor.Messages()}, nil
}

// newMessage returns a message whose first fields have values.
func (s lockSchema) newMessage(name protoreflect.Name, values ...protoreflect.Value) lockMessage {
	message := dynamicpb.NewMessage(s.messages.ByName(name))
	for i, value := range values {
		message.Set(message.Descriptor().Fields().Get(i), value)
	}
	return lockMessage{message}
}

// lockMessage is a message of a lockSchema.
type lockMessage struct{ *dynamicpb.Message }

func (m lockMessage) getField(name protoreflect.Name) protoreflect.Value {
	return m.Get(m.Descriptor().Fields().ByName(name))
}

func convertMessage(message proto.Message) protoreflect.Value {
	return protoreflect.ValueOfMessage(message.ProtoReflect())
}
