package abuse

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// maxConnections is the number of connections to each member over which a case spreads its gRPC calls.
	maxConnections = 10
	// meanRetryDelay follows a call that failed.
	meanRetryDelay = time.Second
	// streamWindowBytes bounds what a client's library reads ahead.
	streamWindowBytes = 64 << 10
)

// clients runs the goroutines of a case against every member.
type clients struct {
	ctx        context.Context
	addresses  []string
	scale      float64
	goroutines sync.WaitGroup
	// fail ends the run after an error of the benchmark itself.
	fail                        context.CancelCauseFunc
	completedCount, failedCount atomic.Int64
}

func (c *clients) scaleCount(count int) int { return load.ScaleCount(count, c.scale) }

// rawCodec shares one encoded request among calls, and only measures responses, so that clients cost little.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(request any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(request.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, byteCount any) error {
	*byteCount.(*int) = data.Len()
	return nil
}

func marshalRequest(request proto.Message) []byte {
	encoded, _ := proto.Marshal(request) // No request has a string, which alone can be invalid.
	return encoded
}

// repeat calls attempt on a new goroutine until the context ends.
func (c *clients) repeat(attempt func() error) {
	c.goroutines.Go(func() {
		for c.ctx.Err() == nil {
			if attempt() == nil {
				c.completedCount.Add(1)
			} else if c.ctx.Err() == nil {
				c.failedCount.Add(1)
				_ = wait.Sleep(c.ctx, rand.N(2*meanRetryDelay))
			}
		}
	})
}

// repeatOnConnections is repeat for callerCount callers on each of addresses.
func (c *clients) repeatOnConnections(addresses []string, callerCount int, attempt func(*grpc.ClientConn) error) {
	for _, address := range addresses {
		for connectionIndex := range min(callerCount, maxConnections) {
			conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithStaticStreamWindowSize(streamWindowBytes), grpc.WithStaticConnWindowSize(64*streamWindowBytes))
			if err != nil {
				c.fail(err)
				return
			}
			context.AfterFunc(c.ctx, func() { conn.Close() })
			for i := connectionIndex; i < callerCount; i += maxConnections {
				c.repeat(func() error { return attempt(conn) })
			}
		}
	}
}

// callMethod sends request, and passes the size of each response to onResponse.
func callMethod(ctx context.Context, conn *grpc.ClientConn, method string, request []byte, onResponse func(byteCount int)) error {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err == nil {
		err = stream.SendMsg(request)
	}
	for byteCount := 0; err == nil; err = stream.RecvMsg(&byteCount) {
		onResponse(byteCount)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// repeatCall keeps callCount calls in flight on each member. timeout is 0 for none.
func (c *clients) repeatCall(callCount int, timeout time.Duration, method string, request proto.Message) {
	encoded := marshalRequest(request)
	c.repeatOnConnections(c.addresses, c.scaleCount(callCount), func(conn *grpc.ClientConn) error {
		ctx, cancel := context.WithTimeout(c.ctx, cmp.Or(timeout, time.Hour))
		defer cancel()
		return callMethod(ctx, conn, method, encoded, func(int) {})
	})
}

// watchPrefix keeps streamCount streams open on each member, each of which reads bytesPerSecond.
func (c *clients) watchPrefix(streamCount int, prefix string, bytesPerSecond int, needsPrevious bool, startRevision int64) {
	request := marshalRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: newRange(prefix).RangeEnd, PrevKv: needsPrevious, StartRevision: startRevision},
	}})
	c.repeatOnConnections(c.addresses, c.scaleCount(streamCount), func(conn *grpc.ClientConn) error {
		return callMethod(c.ctx, conn, pb.Watch_Watch_FullMethodName, request, func(byteCount int) {
			_ = wait.Sleep(c.ctx, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
		})
	})
}

// repeatWrite calls write on the first member, with pause before each call.
func (c *clients) repeatWrite(pause time.Duration, write func(context.Context, pb.KVClient) error) {
	c.repeatOnConnections(c.addresses[:1], 1, func(conn *grpc.ClientConn) error {
		if err := wait.Sleep(c.ctx, pause); err != nil {
			return err
		}
		return write(c.ctx, pb.NewKVClient(conn))
	})
}

// repeatJSON keeps requestCount requests of the JSON gateway in flight on each member.
func (c *clients) repeatJSON(requestCount int, path string, message proto.Message) {
	body, client := []byte(protojson.Format(message)), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for i := range c.scaleCount(requestCount) * len(c.addresses) {
		c.repeat(func() error {
			request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+c.addresses[i%len(c.addresses)]+path, bytes.NewReader(body))
			if err != nil {
				return err
			}
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s returned %s", path, response.Status)
			}
			return err
		})
	}
}
