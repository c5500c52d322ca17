package replica

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/testing/testgolden"
)

func TestReleasedFormats(t *testing.T) {
	testgolden.Compare(t, "0.2.0/query", sealFrame(appendQueryRequest(newFrame(frameQuery, 0), queryRequest{id: 1, kind: queryRenewLease, leaseIDs: []int64{2, -3}})))
	testgolden.Compare(t, "0.2.0/change_query", appendQueryRequest(nil, queryRequest{id: 1, kind: queryChange, change: &raft.Change{Type: raft.ChangeRemove}}))
	testgolden.Compare(t, "0.2.0/answer", sealFrame(appendQueryResponse(newFrame(frameResponse, 0), queryResponse{
		id: 1, index: 2, responses: []Response{{3, 4}}, rejection: raft.ErrQuorumLoss,
	})))
	testgolden.Compare(t, "0.2.0/relayed", sealFrame(newFrame(frameRelayed, 0)))
}
