package server

import (
	"bytes"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// The race would end the test's process, or corrupt the compression of the responses' headers.
func TestHeaderTableSizeChangesBetweenRequests(t *testing.T) {
	t.Parallel()
	runOnEachListener(t, func(t *testing.T, l *testListener) {
		const requestCount = 1000
		c := testhttp2.NewClient(t, l.dial(t, "h2", "http/1.1"))
		var block bytes.Buffer
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "localhost"}, {":path", "/livez"}} {
			_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
		}
		var sender sync.WaitGroup
		defer sender.Wait()
		defer c.Conn.Close()
		sender.Go(func() {
			framer := http2.NewFramer(c.Conn, nil)
			for i := range uint32(requestCount) {
				_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
				for _, tableBytes := range []uint32{0, 4096} {
					_ = framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableBytes})
				}
			}
		})
		for range requestCount {
			var code string
			for code == "" { // Trailers have no status.
				code = testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).PseudoValue("status")
			}
			if code != "200" {
				t.Fatalf("status is %q, expected 200", code)
			}
		}
		stacks := make([]byte, 16<<20)
		if strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "net/http.(*http2serverConn).serve") {
			t.Error("a connection is served by the HTTP/2 server of net/http, which has the race")
		}
	})
}
