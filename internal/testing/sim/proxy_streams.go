package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/watch/resume"
	"steadykv.example/steadykv/internal/node/replica"
)

// streamPingInterval is the least time between the pings that unanswered streams cause.
const streamPingInterval = 500 * time.Millisecond

// route is the connection of one of a proxy's streams, or nil.
type route struct {
	proxy      *proxy
	connection *proxyConnection
}

// update moves the stream if the policy, the member or a random draw demands it. isReady means that messages pass.
func (r *route) update() (hasMoved, isReady bool) {
	x := r.proxy
	if c := r.connection; c == nil || c.isLost || c.isRetired || x.policy.ShouldMoveStreams(c.member) || !x.faults.isStopped && x.drawBool(0.05) {
		r.connection = x.findConnection(x.policy.SelectMember())
		return r.connection != nil, false
	}
	p := r.connection.server
	if !p.isRunning() || x.now < p.pausedUntil || r.connection.isBlocked() {
		x.sendPings(x.policy.StartPings(streamPingInterval, x.getTime()))
		return false, false
	}
	if decision, _ := p.replica.GetDecision(); decision.Mode >= routing.ModeForward && x.drawBool(0.2) {
		r.fail()
	}
	return false, r.connection != nil
}

func (r *route) fail() {
	r.proxy.policy.SuspectMember(r.connection.member, r.proxy.getTime())
	r.connection = nil
}

// requireNoError fails the run if a relay or a codec rejects a message of a correct peer.
func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.fail("streams continue", "a proxy's stream ends with: %v", err)
	}
}

func (s *simulation) encodeMessage(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	s.requireNoError(err)
	return data
}

// watchRelay is the proxy's side of the stream of a watchClient, which never reopens it.
type watchRelay struct {
	route  route
	client *watchClient
	relay  *watchrelay.Relay
	// requests are the client's, which the relay has not taken, and fragments the events of its incomplete response.
	requests  [][]byte
	fragments [watchesPerClient + 1][]*mvccpb.Event
	// compactedStarts is clientWatch.compactedStart for the relay's own create requests.
	compactedStarts map[int64]bool
}

func (x *proxy) startWatchRelay(client *watchClient) {
	r := &watchRelay{route: route{proxy: x}, client: client, compactedStarts: map[int64]bool{}}
	client.relay, r.relay = r, watchrelay.New(watchrelay.Config{Send: r.deliverResponse})
	for index, w := range client.watches {
		client.create(index, w.nextRevision)
	}
}

func (r *watchRelay) submitRequest(request *pb.WatchRequest) {
	r.requests = append(r.requests, r.client.encodeMessage(request))
}

func (r *watchRelay) poll() {
	c := r.client
	hasMoved, isReady := r.route.update()
	if hasMoved {
		c.count("watch stream moved")
		if c.server != nil && c.server.isRunning() {
			c.stream.Close()
		}
		c.server = r.route.connection.server
		c.stream = c.server.hub.NewStream(nil)
		r.relay.Restart()
	}
	if !isReady {
		return
	}
	if len(r.requests) == 0 && c.drawBool(0.1) {
		r.submitRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	} else if c.drawBool(0.2) {
		choose(c.simulation, r.relay.RequestProgress, c.stream.RequestProgress, c.stream.NotifyIdle)()
	}
	r.passRequests()
	// A move can follow any response.
	for response := (&pb.WatchResponse{}); c.faults.isStopped || c.drawBool(0.9); {
		hasResponse, err := c.stream.Next(response)
		if err != nil {
			r.route.fail()
		}
		if !hasResponse {
			break
		}
		c.requireNoError(r.relay.HandleResponse(c.encodeMessage(response)))
	}
	c.server.dispatcher.wake()
}

func (r *watchRelay) passRequests() {
	c := r.client
	for ; len(r.requests) > 0; r.requests = r.requests[1:] {
		isHandled, err := r.relay.HandleRequest(r.requests[0])
		c.requireNoError(err)
		if !isHandled {
			break
		}
	}
	for _, data := range r.relay.TakeRequests() {
		var request pb.WatchRequest
		c.requireNoError(proto.Unmarshal(data, &request))
		if watchrelay.AllowsEarlyProgress(data) {
			c.stream.AllowEarlyProgress()
		}
		switch create := request.GetCreateRequest(); {
		case create != nil:
			if c.options.defect == defectMoveWatchWithoutRevision && create.StartRevision <= c.oracle.model.revision {
				create.StartRevision = 0
			}
			if create.StartRevision == c.server.machine.Store().CompactRevision() && !resume.IsMarked(create) {
				r.compactedStarts[create.StartRevision] = true
			}
			c.stream.Create(create)
		case request.GetCancelRequest() != nil:
			c.stream.Cancel(request.GetCancelRequest().WatchId)
		default:
			c.stream.RequestProgress()
		}
	}
}

func (r *watchRelay) deliverResponse(head, events []byte) error {
	c, response := r.client, &pb.WatchResponse{}
	c.requireNoError(proto.Unmarshal(slices.Concat(head, events), response))
	for _, event := range response.Events {
		if event.PrevKv == nil && event.Type == mvccpb.Event_PUT && r.compactedStarts[event.Kv.ModRevision] && c.watches[response.WatchId-1].needsPrevious {
			event.PrevKv = c.oracle.model.getVersion(string(event.Kv.Key), event.Kv.ModRevision-1)
		}
	}
	// clientv3 drops such a response, or the fragments.
	for id, fragments := range r.fragments {
		if len(fragments) > 0 && int64(id) != response.WatchId {
			c.fail("complete watches", "the response %v interrupts the fragments of watch %d", response, id)
		}
	}
	fragments := &r.fragments[max(response.WatchId, 0)]
	*fragments = append(*fragments, response.Events...)
	if response.Fragment {
		c.count("watch fragment")
		return nil
	}
	if len(*fragments) > 0 && len(response.Events) == 0 && !response.Canceled {
		c.fail("complete watches", "the response %v interrupts the fragments %v", response, *fragments)
	}
	response.Events, *fragments = *fragments, nil
	c.receive(response)
	return nil
}

// renewalRelay is the one keepalive stream of all clients of a proxy.
type renewalRelay struct {
	route    route
	renewals *watchrelay.Renewals
	// callbacks has those of the unanswered renewals of each lease, in order.
	callbacks map[int64][]func(replica.Response, error)
	// responses is the queue of the current upstream stream. A nil element ends that stream.
	responses *[]*pb.LeaseKeepAliveResponse
}

func (x *proxy) startRenewalRelay() {
	r := &x.renewals
	*r = renewalRelay{route: route{proxy: x}, callbacks: map[int64][]func(replica.Response, error){}}
	r.renewals = watchrelay.NewRenewals(func(data []byte) error {
		var response pb.LeaseKeepAliveResponse
		x.requireNoError(proto.Unmarshal(data, &response))
		x.count("renewal relayed")
		callbacks := r.callbacks[response.ID]
		r.callbacks[response.ID] = callbacks[1:]
		callbacks[0](replica.Response{TTL: response.TTL}, nil)
		return nil
	})
}

func (r *renewalRelay) submitRenewal(id int64, done func(replica.Response, error)) {
	x := r.route.proxy
	isHandled, err := r.renewals.HandleRequest(x.encodeMessage(&pb.LeaseKeepAliveRequest{ID: id}))
	x.requireNoError(err)
	if isHandled {
		r.callbacks[id] = append(r.callbacks[id], done)
	}
}

func (r *renewalRelay) poll() {
	x := r.route.proxy
	hasMoved, isReady := r.route.update()
	if hasMoved {
		r.renewals.Restart()
		if r.responses == nil || x.options.defect != defectKeepOldRenewalResponses {
			r.responses = new([]*pb.LeaseKeepAliveResponse)
		}
	}
	if !isReady {
		return
	}
	p, responses := r.route.connection.server, r.responses
	for ; len(*responses) > 0; *responses = (*responses)[1:] {
		if (*responses)[0] == nil {
			r.route.fail()
			return
		}
		x.requireNoError(r.renewals.HandleResponse(x.encodeMessage((*responses)[0])))
	}
	for _, data := range r.renewals.TakeRequests() {
		request := &pb.LeaseKeepAliveRequest{}
		x.requireNoError(proto.Unmarshal(data, request))
		p.replica.RenewLease(request.ID, auth.NoStamp, func(reply replica.Response, err error) {
			var response *pb.LeaseKeepAliveResponse
			if err == nil {
				response = &pb.LeaseKeepAliveResponse{ID: request.ID, TTL: reply.TTL}
			}
			*responses = append(*responses, response)
		})
	}
	p.finishStep()
}
