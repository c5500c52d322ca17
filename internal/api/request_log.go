package api

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// A request is large from any of these.
	largeRequestBytes, largeResponseBytes, largeDeleteKeyCount = 1 << 20, 8 << 20, 1000
	// maxDescriptionBytes ends the description of a request, and maxLoggedFieldBytes each of its fields.
	maxDescriptionBytes, maxLoggedFieldBytes = 1024, 200
)

// administrativeMethods change the auth state, the membership or the history, or copy all data.
var administrativeMethods = strings.Fields(`AuthEnable AuthDisable UserAdd UserDelete UserChangePassword UserGrantRole UserRevokeRole
	RoleAdd RoleDelete RoleGrantPermission RoleRevokePermission MemberAdd MemberRemove MemberUpdate MemberPromote
	Compact Snapshot Defragment MoveLeader Downgrade Alarm`)

// loggedFields has the only scalar fields of requests that a log may show. None holds a value or a password.
var loggedFields = strings.Fields(`key range_end limit revision count_only keys_only prev_kv lease ID TTL
	name user role permType peerURLs isLearner action alarm memberID targetID version`)

// limitedLog writes one kind of line at a bounded rate.
type limitedLog struct {
	level        slog.Level
	message      string
	limiter      *rate.Limiter
	droppedCount atomic.Uint64
}

// requestLogs has a limit for each kind, so that no flood of one hides another.
type requestLogs struct {
	slow, large, largeDelete, administrative, failedAdministrative limitedLog
}

func newRequestLogs() *requestLogs {
	return &requestLogs{
		slow:                 limitedLog{level: slog.LevelWarn, message: "slow request", limiter: rate.NewLimiter(1, 10)},
		large:                limitedLog{level: slog.LevelInfo, message: "large request", limiter: rate.NewLimiter(1, 10)},
		largeDelete:          limitedLog{level: slog.LevelInfo, message: "large delete", limiter: rate.NewLimiter(10, 100)},
		administrative:       limitedLog{level: slog.LevelInfo, message: "administrative request", limiter: rate.NewLimiter(20, 1000)},
		failedAdministrative: limitedLog{level: slog.LevelInfo, message: "administrative request failed", limiter: rate.NewLimiter(1, 10)},
	}
}

// requestRecord is what the log needs of a call with one request.
type requestRecord struct {
	arrivalTime time.Time
	// queueDuration is the wait in the gate. It is measured only if hasQueued.
	queueDuration time.Duration
	hasQueued     bool
	// administrator is the user of an administrative request, which may invalidate its own token.
	administrator   string
	deletedKeyCount int64
}

func (a *callAdmission) startRecord() {
	a.record = requestRecord{arrivalTime: time.Now()}
	if a.call.method.isAdministrative {
		a.record.administrator = a.call.getUser()
	}
}

// countDeletedKeys returns the sum for a response of the KV service.
func countDeletedKeys(response any) (keyCount int64) {
	switch typed := response.(type) {
	case *pb.DeleteRangeResponse:
		return typed.GetDeleted()
	case *pb.TxnResponse:
		for _, operation := range typed.GetResponses() {
			keyCount += operation.GetResponseDeleteRange().GetDeleted() + countDeletedKeys(operation.GetResponseTxn())
		}
	}
	return keyCount
}

// selectLog returns nil for an ordinary request. Only the member that serves a delete knows its size.
// All else is logged by the member that the client is connected to. If that forwards an administrative request,
// its auth state may not know the user, so the peer logs it too.
func (a *callAdmission) selectLog(duration time.Duration, err error) *limitedLog {
	const alarmActionField = 1
	c, logs, settings := a.call, a.call.server.requestLogs, a.call.server.config
	isAdministrative := c.method.isAdministrative &&
		(c.method.fullName != pb.Maintenance_Alarm_FullMethodName || wire.FindField(c.getRequest(), alarmActionField).Varint != uint64(pb.AlarmRequest_GET))
	isSlow := duration > settings.WarningUnaryDuration || a.fairCall.Kind != fairness.KindOther && duration-a.record.queueDuration > settings.WarningApplyDuration
	switch {
	case a.record.deletedKeyCount >= largeDeleteKeyCount:
		return &logs.largeDelete
	case c.origin == originPeer && !isAdministrative:
		return nil
	case err == nil && c.method.fullName == pb.Maintenance_Snapshot_FullMethodName && backup.IsIncrementRequested(c.getRequest()):
		return nil
	case isAdministrative && err == nil:
		return &logs.administrative
	case isAdministrative:
		return &logs.failedAdministrative
	case isSlow && c.method.unaryHandler != nil:
		return &logs.slow
	case a.requestBytes >= largeRequestBytes || c.sentBytes.Load() >= largeResponseBytes:
		return &logs.large
	}
	return nil
}

// logRequest follows a call with one request that has ended with err.
func (a *callAdmission) logRequest(err error) {
	c, duration := a.call, time.Since(a.record.arrivalTime)
	log := a.selectLog(duration, err)
	if log == nil {
		return
	}
	if !log.limiter.Allow() {
		log.droppedCount.Add(1)
		return
	}
	user := a.record.administrator
	if user == "" {
		user = c.getUser()
	}
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err) // as the client receives it
	}
	attributes := []any{
		"method", c.method.stream.StreamName, "user", user[:min(len(user), maxLoggedFieldBytes)], "address", c.getClient(a).String(),
		"request", describeRequest(c.method.fullName, c.getRequest()), "code", result.Code().String(),
		"duration", duration.String(), "queued", a.record.queueDuration.String(), "request_bytes", a.requestBytes, "response_bytes", c.sentBytes.Load(),
	}
	if a.record.deletedKeyCount > 0 {
		attributes = append(attributes, "deleted_keys", a.record.deletedKeyCount)
	}
	if droppedCount := log.droppedCount.Swap(0); droppedCount > 0 {
		attributes = append(attributes, "omitted_lines", droppedCount)
	}
	c.server.logger.Log(context.Background(), log.level, log.message, attributes...)
}

// describeRequest returns the loggedFields of an encoded request, which may be malformed.
func describeRequest(fullMethodName string, request []byte) string {
	// A password in the place of the name is a common mistake.
	if fullMethodName == pb.Auth_Authenticate_FullMethodName {
		return ""
	}
	serviceName, methodName := path.Split(fullMethodName)
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.Trim(serviceName, "/") + "." + methodName))
	descriptor, isMethod := found.(protoreflect.MethodDescriptor)
	if !isMethod {
		return ""
	}
	return strings.TrimSpace(string(appendLoggedFields(nil, descriptor.Input(), request)))
}

func appendLoggedFields(text []byte, message protoreflect.MessageDescriptor, encoded []byte) []byte {
	for field := range wire.IterateFields(encoded) {
		if len(text) >= maxDescriptionBytes {
			return append(text, "... "...)
		}
		switch descriptor := message.Fields().ByNumber(field.Number); {
		case descriptor == nil:
		case descriptor.Message() != nil:
			text = fmt.Appendf(text, "%s{ ", descriptor.Name())
			text = append(appendLoggedFields(text, descriptor.Message(), field.Bytes), "} "...)
		case slices.Contains(loggedFields, string(descriptor.Name())):
			text = fmt.Appendf(text, "%s=%s ", descriptor.Name(), formatField(descriptor, field))
		}
	}
	return text
}

func formatField(descriptor protoreflect.FieldDescriptor, field wire.Field) string {
	switch descriptor.Kind() {
	case protoreflect.BytesKind, protoreflect.StringKind:
		return fmt.Sprintf("%.*q", maxLoggedFieldBytes, field.Bytes)
	case protoreflect.Uint64Kind: // A member's ID.
		return fmt.Sprintf("%x", field.Varint)
	case protoreflect.EnumKind:
		if value := descriptor.Enum().Values().ByNumber(protoreflect.EnumNumber(field.Varint)); value != nil {
			return string(value.Name())
		}
	}
	return fmt.Sprint(int64(field.Varint))
}
