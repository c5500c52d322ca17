package api

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

func TestCompressedCopyIsReservedOnceAndCausesNoRejection(t *testing.T) {
	const maxBytes, maxValueBytes = 256 << 20, 256 << 20 / gateway.CopyCount
	for name, test := range map[string]struct {
		cost, sortCost mvcc.Cost
		expectedBytes  int64
		expectedCode   codes.Code
	}{
		"below the limit": {cost: mvcc.Cost{MemoryBytes: 10 << 20, ReadBytes: 8 << 20}, expectedBytes: (gateway.CopyCount*10 + 8) << 20},
		"at the limit":    {cost: mvcc.Cost{MemoryBytes: maxValueBytes, ReadBytes: 8 << 20}, expectedBytes: maxBytes},
		"above the limit": {cost: mvcc.Cost{MemoryBytes: maxValueBytes + 1}, expectedCode: codes.ResourceExhausted},
		"with a sort": {
			cost: mvcc.Cost{MemoryBytes: maxValueBytes - 1<<20, ReadBytes: 8 << 20}, sortCost: mvcc.Cost{MemoryBytes: 1 << 20}, expectedBytes: maxBytes,
		},
	} {
		t.Run(name, func(t *testing.T) {
			clients := admission.NewClients(admission.DivideMemory(4*maxBytes), &admission.Descriptors{Clients: admission.NewBudget(1)}, 2)
			a := callAdmission{call: &call{ctx: t.Context(), server: &Server{backend: backend{clients: clients}}}, account: new(admission.Account), gatewayRequest: new(gateway.Request)}
			defer a.response.Release()
			err := a.reserveResponse(test.cost, encodedCopyCount)
			if err == nil {
				err = a.ReserveSort(test.sortCost)
			}
			if reservedBytes := clients.Responses.GetUsedBytes(); status.Code(err) != test.expectedCode || reservedBytes != test.expectedBytes {
				t.Errorf("reserved %d bytes with error %v, expected %d with code %v", reservedBytes, err, test.expectedBytes, test.expectedCode)
			}
		})
	}
}
