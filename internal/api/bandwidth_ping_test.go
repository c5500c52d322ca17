package api

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"
)

func encodeFrames(write func(*http2.Framer) error) string {
	var buffer bytes.Buffer
	if err := write(http2.NewFramer(&buffer, nil)); err != nil {
		panic(err)
	}
	return buffer.String()
}

func TestPingDeferrer(t *testing.T) {
	ping := encodeFrames(func(f *http2.Framer) error { return f.WritePing(false, [8]byte{2, 4, 16, 16, 9, 14, 7, 7}) })
	keepalive := encodeFrames(func(f *http2.Framer) error { return f.WritePing(false, [8]byte{}) })
	halfUpdate := encodeFrames(func(f *http2.Framer) error { return f.WriteWindowUpdate(0, pingDeferralBytes/2) })
	streamUpdate := encodeFrames(func(f *http2.Framer) error { return f.WriteWindowUpdate(1, pingDeferralBytes) })
	data := encodeFrames(func(f *http2.Framer) error { return f.WriteData(1, false, []byte(ping)) })
	for name, test := range map[string]struct{ input, expected string }{
		"withheld":               {ping + halfUpdate + streamUpdate + keepalive, halfUpdate + streamUpdate + keepalive},
		"released":               {ping + halfUpdate + data + halfUpdate + data, halfUpdate + data + halfUpdate + ping + data},
		"withheld again":         {ping + halfUpdate + halfUpdate + ping + halfUpdate, halfUpdate + halfUpdate + ping + halfUpdate},
		"at most one withheld":   {ping + ping, ping},
		"payload is not a frame": {data + halfUpdate + halfUpdate, data + halfUpdate + halfUpdate},
	} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader} {
			actual, err := io.ReadAll(wrap(newPingDeferrer(wrap(strings.NewReader(http2.ClientPreface + test.input)))))
			if expected := http2.ClientPreface + test.expected; err != nil || string(actual) != expected {
				t.Errorf("%s: read %q with error %v, expected %q", name, actual, err, expected)
			}
		}
	}
}

// Nothing but bandwidth pings is added, removed or moved.
func FuzzPingDeferrer(f *testing.F) {
	f.Add(bandwidthPing + windowUpdateHeader + "\x00\x10\x00\x00")
	f.Fuzz(func(t *testing.T, frames string) {
		input := http2.ClientPreface + frames
		output, err := io.ReadAll(newPingDeferrer(strings.NewReader(input)))
		if len(output) > len(input) || err == nil && len(output) < len(input)-len(bandwidthPing)-frameHeaderBytes ||
			!strings.Contains(frames, bandwidthPing) && !strings.HasPrefix(input, string(output)) {
			t.Fatalf("read %q as %q with error %v", input, output, err)
		}
	})
}
