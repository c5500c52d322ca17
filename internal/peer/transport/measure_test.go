package transport

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
)

// measure.sh runs TestMeasureLink once in each of two network namespaces.
var (
	measureID       = flag.Uint64("measure.id", 0, "1 sends, 2 replies, 0 skips TestMeasureLink")
	measureSize     = flag.Int("measure.size", 40000, "bytes per message")
	measureRate     = flag.Int("measure.rate", 1500, "messages per second")
	measureDuration = flag.Duration("measure.duration", 3*time.Second, "length of the measurement")
	measureTLS      = flag.Bool("measure.tls", true, "use mutual TLS")
	measureCatchUp  = flag.Bool("measure.catch-up", false, "add an unlimited catch-up stream")
)

// A measured message starts with its kind and the time at which it was due.
const (
	measuredRequest = iota
	measuredReply
	measuredProbe
	measuredProbeReply
	measuredStop
	measuredHeaderBytes = 9
)

type echoHandler struct {
	recorder
	transport *Transport
	stop      chan struct{}
	samples   [measuredStop][]time.Duration
}

func (*echoHandler) FinishDelivery() {}

func (h *echoHandler) HandleMessage(from uint64, buffer *pool.Buffer) {
	defer buffer.Release()
	message := buffer.Data
	switch kind := message[0]; kind {
	case measuredRequest:
		h.transport.Send(from, append([]byte{measuredReply}, message[1:measuredHeaderBytes]...))
	case measuredProbe:
		h.transport.SendDatagram(from, append([]byte{measuredProbeReply}, message[1:]...))
	case measuredStop:
		wait.Notify(h.stop)
	default:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.samples[kind] = append(h.samples[kind], h.transport.getTime()-time.Duration(binary.LittleEndian.Uint64(message[1:])))
	}
}

func getCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestMeasureLink prints the round trips of an open-loop load, each message of
// which gets a small reply, and of a datagram every 10 ms.
func TestMeasureLink(t *testing.T) {
	id := *measureID
	if id == 0 {
		t.Skip("run by measure.sh")
	}
	// A member's heap is large, so its garbage collections are rare.
	defer runtime.KeepAlive(make([]byte, 64<<20))
	config, scheme := Config{}, "http"
	if *measureTLS {
		secured := generateSeededTLSConfig(t, make([]byte, 32), net.IPv4(10, 213, 0, 1), net.IPv4(10, 213, 0, 2))
		config.ServerTLS, config.ClientTLS, scheme = secured, secured, "https"
	}
	config.ListenURLs = []string{scheme + "://0.0.0.0:2380"}
	member := startMember(t, config)
	handler := &echoHandler{transport: member.Transport, stop: make(chan struct{}, 1)}
	listener := member.Listen(ServiceCatchUp)
	member.SetIdentity(id, testClusterID, handler)
	member.SetPeers(map[uint64][]string{3 - id: {fmt.Sprintf("%s://10.213.0.%d:2380", scheme, 3-id)}})
	waitUntil(t, "UDP", func() bool { return member.GetLinkStats(3-id).Mode == ModeUDP })
	if id == 1 {
		runMeasuredLoad(t, handler)
		return
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	startCPU := getCPUTime()
	select {
	case <-handler.stop:
	case <-time.After(*measureDuration + testTimeout):
	}
	fmt.Printf("receiver %.3f cores\n", (getCPUTime()-startCPU).Seconds()/measureDuration.Seconds())
}

func runMeasuredLoad(t *testing.T, handler *echoHandler) {
	transport, body := handler.transport, make([]byte, *measureSize)
	var catchUpBytes atomic.Int64
	if *measureCatchUp {
		conn, err := transport.Dial(t.Context(), 2, ServiceCatchUp)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			for chunk := make([]byte, 128<<10); err == nil; catchUpBytes.Add(int64(len(chunk))) {
				_, err = conn.Write(chunk)
			}
		}()
	}
	fmt.Println("READY")
	start, startCPU, sentCount := transport.getTime(), getCPUTime(), 0
	repeat := func(kind byte, interval time.Duration, send func(header []byte)) {
		for due := start; due < start+*measureDuration; due += interval {
			time.Sleep(due - transport.getTime())
			send(binary.LittleEndian.AppendUint64([]byte{kind}, uint64(due)))
		}
	}
	var generators sync.WaitGroup
	generators.Go(func() {
		repeat(measuredProbe, 10*time.Millisecond, func(header []byte) { transport.SendDatagram(2, header) })
	})
	repeat(measuredRequest, time.Second/time.Duration(*measureRate), func(header []byte) {
		transport.Send(2, header, body)
		sentCount++
	})
	generators.Wait()
	seconds := measureDuration.Seconds()
	cores, stats, catchUpRate := (getCPUTime()-startCPU).Seconds()/seconds, transport.GetLinkStats(2), float64(catchUpBytes.Load())/seconds/1e6
	handler.mutex.Lock()
	goodput := float64(len(handler.samples[measuredReply])*len(body)) / seconds / 1e6
	handler.mutex.Unlock()
	time.Sleep(500 * time.Millisecond)
	for range 20 {
		transport.SendDatagram(2, []byte{measuredStop})
	}
	transport.Close()

	replies, probes := handler.samples[measuredReply], handler.samples[measuredProbeReply]
	format := func(samples []time.Duration, percent int) string {
		return fmt.Sprintf("%.1f", getPercentile(samples, percent).Seconds()*1000)
	}
	fmt.Printf("%.1f MB/s, p50/p99/max %s/%s/%s ms, unanswered %d, datagram p99 %s ms (%d answered), catch-up %.1f MB/s, degraded %v, retransmitted %d, sender %.3f cores\n",
		goodput, format(replies, 50), format(replies, 99), format(replies, 100), sentCount-len(replies),
		format(probes, 99), len(probes), catchUpRate, stats.IsDegraded, stats.RetransmittedPackets, cores)
}
