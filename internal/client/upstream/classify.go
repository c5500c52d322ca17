package upstream

import (
	"errors"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// The numbers of fields of RangeRequest, Compare, TxnRequest, RequestOp and AlarmRequest.
const (
	rangeEndField, compareRangeEndField      = 2, 64
	compareField, successField, failureField = 1, 2, 3
	requestRangeField                        = 1
	alarmActionField                         = 1
)

// readKinds has the methods that never have an effect. A repeated Authenticate only makes a token that nobody gets.
var readKinds = map[string]hedging.Kind{
	pb.Lease_LeaseTimeToLive_FullMethodName: hedging.KindRead, pb.Lease_LeaseLeases_FullMethodName: hedging.KindScan,
	pb.Cluster_MemberList_FullMethodName: hedging.KindRead, pb.Maintenance_Status_FullMethodName: hedging.KindRead,
	pb.Auth_AuthStatus_FullMethodName: hedging.KindRead, pb.Auth_Authenticate_FullMethodName: hedging.KindScan,
	pb.Auth_UserGet_FullMethodName: hedging.KindRead, pb.Auth_UserList_FullMethodName: hedging.KindScan,
	pb.Auth_RoleGet_FullMethodName: hedging.KindRead, pb.Auth_RoleList_FullMethodName: hedging.KindScan,
}

// identifiedMethods maps the etcd methods that can have a request ID to their counterparts.
var identifiedMethods = func() map[string]string {
	methods := make(map[string]string)
	for _, method := range requestid.WriteMethods {
		methods[method] = requestid.FormatWriteMethod(method)
	}
	return methods
}()

// classifyRequest returns KindOnce for any method that it does not know.
func classifyRequest(method string, body []byte) hedging.Kind {
	switch {
	case method == pb.KV_Txn_FullMethodName:
		return classifyTxn(body)
	case method == pb.KV_Range_FullMethodName && hasField(body, rangeEndField):
		return hedging.KindScan
	case method == pb.KV_Range_FullMethodName, method == pb.Maintenance_Alarm_FullMethodName && !hasField(body, alarmActionField):
		return hedging.KindRead
	case identifiedMethods[method] != "":
		return hedging.KindWrite
	case method == requestid.OpenMethod, method == requestid.RetireMethod:
		return hedging.KindOpen
	}
	return readKinds[method]
}

// isFenced reports whether a call of kind is a command in the log. Membership changes are not.
func isFenced(method string, kind hedging.Kind) bool {
	isCommand := method == pb.Maintenance_Alarm_FullMethodName || strings.HasPrefix(method, "/"+pb.Auth_ServiceDesc.ServiceName+"/")
	return kind == hedging.KindWrite || kind == hedging.KindOnce && isCommand
}

// classifyTxn returns KindWrite unless every operation is a Range, which implies mvcc.IsReadOnly or a malformed request.
func classifyTxn(body []byte) hedging.Kind {
	isScan := false
	for field := range wire.IterateFields(body) {
		switch field.Number {
		case compareField:
			isScan = isScan || hasField(field.Bytes, compareRangeEndField)
		case successField, failureField:
			for operation := range wire.IterateFields(field.Bytes) {
				if operation.Number != requestRangeField {
					return hedging.KindWrite
				}
				isScan = isScan || hasField(operation.Bytes, rangeEndField)
			}
		}
	}
	if isScan {
		return hedging.KindScan
	}
	return hedging.KindRead
}

func hasField(message []byte, number protowire.Number) bool {
	return wire.FindField(message, number).Number != 0
}

// isRedirect reports whether err says that a member did not take a call that another one may.
func isRedirect(err error) bool {
	return errors.Is(err, grpcclient.ErrUnsent) || errors.Is(err, apierror.ErrRedirect) || errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner)
}

// ClassifyError returns the meaning of the error that ended a copy.
func ClassifyError(kind hedging.Kind, err error) hedging.Outcome {
	switch converted, hasStatus := status.FromError(err); {
	case isRedirect(err):
		return hedging.OutcomeRedirect
	case !hasStatus:
		return hedging.OutcomeLoss
	case converted.Code() == codes.Canceled || converted.Code() == codes.DeadlineExceeded:
		return hedging.OutcomeError
	case errors.Is(err, requestid.ErrFenced):
		return hedging.OutcomeFenced
	case errors.Is(err, requestid.ErrUnknownFence):
		return hedging.OutcomeRejection
	case kind == hedging.KindOnce:
		return hedging.OutcomeResponse
	case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNoLeader):
		return hedging.OutcomeShed
	case kind == hedging.KindWrite && requestid.IsRejection(converted.Code()):
		return hedging.OutcomeRejection
	case kind == hedging.KindWrite || converted.Code() == codes.Unavailable:
		return hedging.OutcomeError
	}
	return hedging.OutcomeResponse
}
