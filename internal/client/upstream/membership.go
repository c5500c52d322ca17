package upstream

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/base/zone"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// minRestoredRevision tells a restored cluster from one that was founded empty by mistake, if its member lacks requestid.SuccessionMethod.
const minRestoredRevision = 1_000_000_000

var (
	membershipRequest = encodeConstant(&pb.MemberListRequest{Linearizable: true})
	// emptyWatchRequest creates no watch. Its rejection is the one response with a header that needs no user.
	emptyWatchRequest = encodeConstant(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")},
	}})
	// probeRequest needs a quorum, and a member that has applied all commits. So does a member's denial of it.
	probeRequest = encodeConstant(&pb.RangeRequest{Key: []byte("health"), CountOnly: true})
)

func encodeConstant(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}

// DecodeResponse releases response. message is a proto.Message.
func DecodeResponse(response *pool.Buffer, message any) error {
	defer response.Release()
	if err := proto.Unmarshal(response.Data, message.(proto.Message)); err != nil {
		return status.Errorf(codes.Internal, "steadykv: decode a member's response: %v", err)
	}
	return nil
}

// fetchResponse returns the first response to a call without a caller.
func fetchResponse(ctx context.Context, connection *grpcclient.Connection, method string, request []byte) (*pool.Buffer, error) {
	response, err := fetchResponseOnce(ctx, connection, method, request)
	if errors.Is(err, grpcclient.ErrUnsent) {
		// The first calls precede the server's SETTINGS, and can exceed its limit of streams. The connection knows that limit now.
		return fetchResponseOnce(ctx, connection, method, request)
	}
	return response, err
}

func fetchResponseOnce(ctx context.Context, connection *grpcclient.Connection, method string, request []byte) (*pool.Buffer, error) {
	header, changed := newHeader(context.Background(), method, Metadata{}, requestid.ProxyWithoutAlternative, 0), make(chan struct{}, 1)
	var stream *grpcclient.Stream
	if method == pb.Watch_Watch_FullMethodName {
		stream = connection.StartStream(header, changed, nil)
		stream.Send(request)
	} else {
		stream = connection.StartCall(header, nil, request, changed)
	}
	defer stream.Close()
	for {
		if event := stream.Receive(); event.Message != nil || event.Err != nil {
			return event.Message, event.Err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func isAuthError(err error) bool {
	return slices.Contains([]codes.Code{codes.InvalidArgument, codes.Unauthenticated, codes.PermissionDenied}, status.Code(err))
}

func (c *Cluster) fetchIdentity(ctx context.Context, connection *grpcclient.Connection, source endpoint) (hedging.Identity, error) {
	var knownID uint64
	c.update(func(time.Time) {
		if c.policy.HasUniqueID() {
			knownID = c.policy.GetClusterID()
		}
	})
	// A reconnection takes one round trip.
	var getSuccession func() (*pool.Buffer, error)
	if knownID != 0 {
		getSuccession = startFetch(ctx, connection, requestid.SuccessionMethod)
	}
	var list pb.MemberListResponse
	response, err := fetchResponse(ctx, connection, pb.Cluster_MemberList_FullMethodName, nil)
	if err == nil {
		err = DecodeResponse(response, &list)
	} else if isAuthError(err) {
		list.Header, err = fetchHeader(ctx, connection)
	}
	if err == nil && list.Header.GetClusterId() == 0 {
		err = errors.New("the response has none")
	}
	if err != nil {
		return hedging.Identity{}, fmt.Errorf("read the cluster ID: %w", err)
	}
	identity := hedging.Identity{ClusterID: list.Header.ClusterId, MemberID: list.Header.MemberId, Members: c.convertMembers(&list, source.isLocal())}
	if identity.ClusterID != knownID {
		// An earlier response may be from before the member had loaded its data.
		getSuccession = startFetch(ctx, connection, requestid.SuccessionMethod)
	}
	err = c.readSuccession(ctx, connection, getSuccession, &identity)
	return identity, err
}

// startFetch runs fetchResponse with an empty request, and returns a function that waits for it.
func startFetch(ctx context.Context, connection *grpcclient.Connection, method string) func() (*pool.Buffer, error) {
	getResponse := sync.OnceValues(func() (*pool.Buffer, error) { return fetchResponse(ctx, connection, method, nil) })
	go func() { _, _ = getResponse() }()
	return getResponse
}

func (c *Cluster) readSuccession(ctx context.Context, connection *grpcclient.Connection, getSuccession func() (*pool.Buffer, error), identity *hedging.Identity) error {
	response, err := getSuccession()
	if status.Code(err) == codes.Unimplemented {
		// A member of release 0.4.0 rejects this request as malformed.
		getSession := startFetch(ctx, connection, requestid.OpenMethod)
		header, _ := fetchHeader(ctx, connection) // Without it, nothing shows a restore.
		identity.Succession.IsRestored = c.config.PresumesRestore || header.GetRevision() >= minRestoredRevision
		identity.IsForeign, identity.MayReportEarlyProgress = true, mayReportEarlyProgress(ctx, connection)
		_, err = getSession()
		identity.LacksRequestIDs = status.Code(err) == codes.Unimplemented
		if !identity.LacksRequestIDs && !errors.Is(err, requestid.ErrMalformedRequest) && !errors.Is(err, apierror.ErrRedirect) {
			return fmt.Errorf("read whether the server has request IDs: %w", err)
		}
		return nil
	}
	if err != nil {
		return fmt.Errorf("read whether the cluster was restored: %w", err)
	}
	defer response.Release()
	reader := wire.NewReader(response.Data)
	identity.Succession = hedging.Succession{IsRestored: reader.Bool(), Epoch: reader.Uint64()}
	if reader.Remaining() > 0 {
		identity.Incarnations = requestid.ReadIncarnations(reader)
		identity.HasFewClients = reader.Remaining() > 0 && reader.Bool()
	}
	return reader.Err()
}

// fetchHeader needs no user. Unlike that of MemberList, the header has a revision.
func fetchHeader(ctx context.Context, connection *grpcclient.Connection) (*pb.ResponseHeader, error) {
	var rejection pb.WatchResponse
	response, err := fetchResponse(ctx, connection, pb.Watch_Watch_FullMethodName, emptyWatchRequest)
	if err == nil {
		err = DecodeResponse(response, &rejection)
	}
	return rejection.Header, err
}

// convertMembers leaves out the URLs that would expose tokens. Unless the cluster is on
// this machine, it also leaves out the local ones, at which the proxy itself may listen.
func (c *Cluster) convertMembers(list *pb.MemberListResponse, isLocal bool) (members []hedging.Advertisement) {
	for _, m := range list.Members {
		advertised := hedging.Advertisement{MemberID: m.ID, Zone: zone.ReadFromMember(m), IsReplica: zone.IsReplica(m)}
		for _, url := range m.ClientURLs {
			if e, err := parseEndpoint(url, false); err == nil && (e.usesTLS() || !c.requiresTLS) && (isLocal || !e.isLocal()) {
				advertised.URLs = append(advertised.URLs, e.String())
			}
		}
		if !m.IsLearner || advertised.IsReplica {
			members = append(members, advertised)
		}
	}
	return members
}

func (c *Cluster) drawRefreshDelay() time.Duration {
	return c.config.RefreshInterval/2 + rand.N(c.config.RefreshInterval)
}

// refresh is the only traffic of an idle proxy.
func (c *Cluster) refresh() {
	c.update(func(now time.Time) { c.startPings(c.policy.StartPings(c.config.RefreshInterval/2, now)) })
	c.readMembership("")
	c.update(func(time.Time) {
		if c.ctx.Err() == nil {
			c.refreshTimer.Reset(c.drawRefreshDelay())
		}
	})
}

// offerToken requires the mutex. A token is used only beside its owner's call or stream, because each use extends its life.
func (c *Cluster) offerToken(token string) {
	if c.needsToken && token != "" {
		c.needsToken = false
		go c.readMembership(token)
	}
}

func (c *Cluster) readMembership(token string) {
	ctx, cancel := context.WithTimeout(c.ctx, defaultTimeout)
	defer cancel()
	var list pb.MemberListResponse
	request := Request{Method: pb.Cluster_MemberList_FullMethodName, Metadata: Metadata{Token: token}, Body: membershipRequest}
	response, _, err := c.execute(ctx, operation{Request: request, kind: hedging.KindScan})
	if err == nil {
		err = DecodeResponse(response, &list)
	}
	c.update(func(now time.Time) {
		if m := c.policy.SelectMember(); err == nil && m != nil && list.Header.GetClusterId() == c.policy.GetClusterID() {
			source, _ := parseEndpoint(m.Endpoint.URL, false)
			c.policy.SetMembership(c.convertMembers(&list, source.isLocal()), now)
		}
		c.needsToken = isAuthError(err) && token == ""
		if c.needsToken {
			c.offerToken(c.findStreamToken())
		}
	})
}

// findStreamToken returns the token of a random open stream, or "". It requires the mutex.
func (c *Cluster) findStreamToken() string {
	for _, l := range c.links {
		for r := range l.routes {
			if r.metadata.Token != "" {
				return r.metadata.Token
			}
		}
	}
	return ""
}

func (c *Cluster) runProbe(m *hedging.Member) {
	var timeout time.Duration
	c.update(func(time.Time) { timeout = c.policy.GetStallTimeout() })
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	// The policy evaluates the outcome.
	response, _, _ := c.execute(ctx, operation{Request: Request{Method: pb.KV_Range_FullMethodName, Body: probeRequest}, kind: hedging.KindRead, subject: m})
	response.Release()
}
