package routing

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Unlike in TestLossThatBeginsUnderSaturatingLargeWritesCausesAHandoff, the load has had no lossless period.
func TestOutboundLossThatRisesUnderSaturatingLargeWritesCausesAHandoff(t *testing.T) {
	knownbug.ExpectFailure(t, 2290, "handoffs=[] at [], expected 1")
	checkHandoffAfterRisingLoss(t, 0)
}
