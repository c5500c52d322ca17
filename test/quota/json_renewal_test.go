package quota

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestJSONWatchesCauseNoRejectedRenewal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, []machine{{memoryBytes: 256 << 20}})
	// The request has no Content-Length.
	openStream := func(path, body string) (statusCode int) {
		request, err := http.NewRequestWithContext(harness.NewContext(t), http.MethodPost, f.Members[0].ClientURL+path, io.MultiReader(strings.NewReader(body)))
		harness.RequireNoError(t, err)
		response, err := http.DefaultClient.Do(request)
		harness.RequireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	for count := 0; count < 5000 && openStream("/v3/watch", `{"create_request":{"key":"YQ=="}}`) == http.StatusOK; {
		count++
	}
	if statusCode := openStream("/v3/lease/keepalive", `{"ID":1}`); statusCode != http.StatusOK {
		t.Errorf("the renewal is refused with HTTP status %d", statusCode)
	}
}
