package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

// flowSourceWithoutUser spares a test the auth state.
type flowSourceWithoutUser struct{ *callMemory }

func (s flowSourceWithoutUser) GetFlow() fairness.Flow { return fairness.NewFlow(s.fairCall.Class) }

// Bug 2550.
func TestWriteThatWaitsForAReservationIsRejectedBeforeItsDeadline(t *testing.T) {
	const byteCount = 100 << 20
	for name, cost := range map[string]mvcc.Cost{"response": {MemoryBytes: byteCount / gateway.CopyCount}, "applier": {ApplierBytes: byteCount}} {
		t.Run(name, func(t *testing.T) {
			s, _ := newLimitingServer()
			synctest.Test(t, func(t *testing.T) {
				s.clients = admission.NewClients(admission.DivideMemory(1<<30), &admission.Descriptors{Clients: admission.NewBudget(1)}, 2)
				budget, account := s.clients.Applier, new(admission.Account)
				if cost.MemoryBytes > 0 {
					budget = s.clients.Responses
				}
				budget.Add(account, 1<<40)
				go func() { _, _ = budget.Reserve(t.Context(), account, byteCount) }()
				synctest.Wait()

				memory := &callMemory{callAdmission: callAdmission{gatewayRequest: new(gateway.Request)}}
				ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callMemoryKey{}, flowSourceWithoutUser{memory}), time.Second)
				defer cancel()
				memory.call, memory.account = &call{ctx: ctx, server: s, method: s.methodsByName[pb.KV_Txn_FullMethodName]}, account
				memory.fairCall.Kind, memory.record.arrivalTime = fairness.KindWrite, time.Now()
				_, err := kvService{backend: &s.backend}.proposeReserved(ctx, memory, nil, cost)
				if !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || ctx.Err() != nil {
					t.Errorf("the write returned %v with ctx.Err()=%v, expected a rejection before its deadline", err, ctx.Err())
				}
			})
		})
	}
}

// Such a write gets its processor with no time left, so its flow's share is wasted.
func TestWriteThatWaitsForAProcessorIsRejectedBeforeItsDeadline(t *testing.T) {
	knownbug.ExpectFailure(t, 2751, "context deadline exceeded, expected a rejection")
	s, _ := newLimitingServer()
	synctest.Test(t, func(t *testing.T) {
		s.clients = admission.NewClients(admission.DivideMemory(1<<30), &admission.Descriptors{Clients: admission.NewBudget(1)}, 2)
		account := new(admission.Account)
		account.Initialize(s.clients, nil)
		memory := &callMemory{callAdmission: callAdmission{gatewayRequest: new(gateway.Request)}}
		flowContext := context.WithValue(t.Context(), callMemoryKey{}, flowSourceWithoutUser{memory})
		for range 1000 {
			go func() { _ = new(admission.Processor).Acquire(flowContext, account) }()
		}
		synctest.Wait()

		ctx, cancel := context.WithTimeout(flowContext, time.Second)
		defer cancel()
		memory.call, memory.account = &call{ctx: ctx, server: s, method: s.methodsByName[pb.KV_Txn_FullMethodName]}, account
		memory.fairCall.Kind, memory.record.arrivalTime = fairness.KindWrite, time.Now()
		if err := memory.PaceScan(maxUnpacedKeys + 1); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			t.Errorf("the measurement returned %v, expected a rejection", err)
		}
	})
}
