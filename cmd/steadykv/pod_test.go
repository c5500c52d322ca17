package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/testing/require"
)

// cutLink means that receiverID gets no probes from senderID.
type cutLink struct{ senderID, receiverID uint64 }

// createVoterStatus returns the status of the member id among healthy voters kv-1 to kv-N, where N is voterCount.
func createVoterStatus(id, voterCount uint64, cuts ...cutLink) *member.Status {
	status := &member.Status{Name: fmt.Sprint("kv-", id), ID: id, ClusterID: 7, Leader: 1, Phase: "running", Release: "0.5.0"}
	for voterID := uint64(1); voterID <= voterCount; voterID++ {
		known := member.MemberStatus{ID: voterID, Name: fmt.Sprint("kv-", voterID), Role: "follower"}
		known.Health.Report = health.Report{IsServing: true, IsPromoted: true, HasCompleteHistory: true}
		known.Health.IsReachable = true
		for _, cut := range cuts {
			if cut.receiverID == voterID {
				known.Health.Links = append(known.Health.Links, health.LinkStatus{PeerID: cut.senderID, IsUnresponsive: true})
			}
		}
		status.Members = append(status.Members, known)
	}
	return status
}

func TestStopRequiresLinksBetweenRemainingVoters(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount uint64
		cuts       []cutLink
		isApproved bool
	}{
		"no cut":                     {3, nil, true},
		"cuts at the stopped member": {3, []cutLink{{1, 2}, {2, 1}, {3, 1}}, true},
		"cut in one direction":       {3, []cutLink{{2, 3}}, false},
		"cut in the other direction": {3, []cutLink{{3, 2}}, false},
		"cut in both directions":     {3, []cutLink{{2, 3}, {3, 2}}, false},
		"another relay remains":      {4, []cutLink{{2, 3}, {3, 2}}, true},
		"one of five is isolated":    {5, []cutLink{{2, 3}, {2, 4}, {2, 5}}, true},
		"two pairs remain":           {5, []cutLink{{2, 4}, {2, 5}, {4, 3}, {5, 3}}, false},
	} {
		view := createVoterStatus(1, test.voterCount, test.cuts...)
		_, err := checkStop(view, view.Members[:1])
		if (err == nil) != test.isApproved || err != nil && !strings.Contains(err.Error(), "receives no probes from kv-") {
			t.Errorf("%s: checkStop returned %v, expected approval: %t", name, err, test.isApproved)
		}
	}
}

// serveStatus returns the URL of a server that responds with status, or with an error if status is nil.
func serveStatus(t *testing.T, status *member.Status) url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if status == nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(writer).Encode(status)
	}))
	t.Cleanup(server.Close)
	return *require.Value(url.Parse(server.URL))
}

func TestPodStopCheckNeedsNeitherOwnNameNorOwnStatus(t *testing.T) {
	cut := cutLink{2, 3}
	unheard := createVoterStatus(2, 3, cut)
	unheard.Members[0].Health.IsReachable = false
	for name, test := range map[string]struct {
		own, other          *member.Status
		isRefused, isFailed bool
	}{
		"own approval":                    {own: createVoterStatus(1, 3)},
		"both refuse":                     {own: createVoterStatus(1, 3, cut), other: createVoterStatus(2, 3, cut), isRefused: true},
		"no own status, another approves": {other: createVoterStatus(2, 3)},
		"no own status, another refuses":  {other: createVoterStatus(2, 3, cut), isRefused: true},
		"no own status, and not heard":    {other: unheard, isFailed: true},
		"no status":                       {isFailed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listenURL, otherURL := serveStatus(t, test.own), serveStatus(t, test.other)
			// The resolver rejects a name with an empty label without a query.
			advertisedURL := url.URL{Scheme: "http", Host: "kv-1..invalid:" + listenURL.Port()}
			settings := &config.Config{Name: "kv-1", ListenClientURLs: []url.URL{listenURL}, AdvertiseClientURLs: []url.URL{advertisedURL}}
			flags := &clientFlags{endpoints: []string{advertisedURL.String(), otherURL.String()}, timeout: time.Minute}
			check, err := checkPodStop(t.Context(), flags, settings, func(name string) bool { return name == "kv-1" })
			if (err != nil) != test.isFailed || (check.Err != nil) != test.isRefused {
				t.Errorf("checkPodStop returned %+v with error %v, expected a refusal: %t, an error: %t", check, err, test.isRefused, test.isFailed)
			}
		})
	}
}
