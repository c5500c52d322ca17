package api

import (
	"errors"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A read may exceed its reservation by 1/reservationSlackDivisor, so each repetition reserves that much more.
const reservationSlackDivisor = 8

// runReservedRead calls read, which uses m.scratch, once the call holds the memory that measure returns.
// It repeats both if values from the disk exceed that, until the response fits or is rejected.
func (m *callMemory) runReservedRead(copyCount int64, measure func() mvcc.Cost, read func() error) error {
	if err := m.waitBehindScans(); err != nil {
		return err
	}
	for minCost := (mvcc.Cost{}); ; {
		cost := measure()
		cost.MemoryBytes, cost.ReadBytes = max(cost.MemoryBytes, minCost.MemoryBytes), max(cost.ReadBytes, minCost.ReadBytes)
		if err := m.waitOrReject(func() error { return m.prepareResponse(cost, copyCount) }); err != nil {
			return err
		}
		m.scratch.MaxResponseBytes = cost.GetTotalBytes() + cost.GetTotalBytes()/reservationSlackDivisor + admission.IncludedResponseBytes
		err := read()
		excess, isExceeded := errors.AsType[*mvcc.ReservationError](err)
		if !isExceeded {
			return convertReadError(err)
		}
		m.scratch.Release()
		minCost = excess.MinCost
	}
}

// prepareResult is prepareResponse for the result of a committed write.
func (m *callMemory) prepareResult(result *mvcc.Result) error {
	err := m.prepareResponse(result.MeasureResponse(), encodedCopyCount)
	if err == nil && result.FetchValueLengths() {
		err = m.prepareResponse(result.MeasureResponse(), encodedCopyCount)
	}
	return err
}
