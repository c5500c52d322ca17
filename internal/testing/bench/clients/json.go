package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
)

// jsonLibrary uses the JSON gateway over HTTP/1.1, without retries.
type jsonLibrary struct {
	client      *http.Client
	baseURL     string
	callTimeout time.Duration
}

// jsonMessage has the fields of all messages that jsonLibrary uses.
type jsonMessage struct {
	Key           []byte       `json:"key,omitempty"`
	Value         []byte       `json:"value,omitempty"`
	Lease         int64        `json:"lease,omitempty,string"`
	Version       int64        `json:"version,omitempty,string"`
	ID            int64        `json:"ID,omitempty,string"`
	TTL           int64        `json:"TTL,omitempty,string"`
	CreateRequest *jsonMessage `json:"create_request,omitempty"`
}

func (m jsonMessage) newReader() io.Reader {
	encoded, _ := json.Marshal(m) // Every value of this type has an encoding.
	return bytes.NewReader(encoded)
}

func newJSONLibrary(address string, callTimeout time.Duration) library {
	return jsonLibrary{&http.Client{Transport: &http.Transport{}}, "http://" + address + "/v3/", callTimeout}
}

func (l jsonLibrary) sendRequest(ctx context.Context, path string, request jsonMessage) (response jsonMessage, err error) {
	ctx, cancel := context.WithTimeout(ctx, l.callTimeout)
	defer cancel()
	body, err := localcluster.SendRequest(ctx, l.client, http.MethodPost, l.baseURL+path, request.newReader())
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return response, err
}

func (l jsonLibrary) putKey(ctx context.Context, key, value string, leaseID int64) error {
	_, err := l.sendRequest(ctx, "kv/put", jsonMessage{Key: []byte(key), Value: []byte(value), Lease: leaseID})
	return err
}

func (l jsonLibrary) getKey(ctx context.Context, key string) error {
	_, err := l.sendRequest(ctx, "kv/range", jsonMessage{Key: []byte(key)})
	return err
}

func (l jsonLibrary) grantLease(ctx context.Context, ttlSeconds int64) (int64, error) {
	response, err := l.sendRequest(ctx, "lease/grant", jsonMessage{TTL: ttlSeconds})
	return response.ID, err
}

func (l jsonLibrary) renewLease(ctx context.Context, id int64, interval time.Duration) (err error) {
	for ; err == nil; err = wait.Sleep(ctx, interval) {
		if _, err := l.sendRequest(ctx, "lease/keepalive", jsonMessage{ID: id}); err != nil {
			return err
		}
	}
	return err
}

func (l jsonLibrary) watchKey(ctx context.Context, key string, watch *watchRecorder) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.baseURL+"watch", jsonMessage{CreateRequest: &jsonMessage{Key: []byte(key)}}.newReader())
	if err != nil {
		return err
	}
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var message struct {
			Result struct{ Events []struct{ KV jsonMessage } }
		}
		if err := decoder.Decode(&message); err != nil {
			return fmt.Errorf("end of a response with status %s: %w", response.Status, err)
		}
		for _, event := range message.Result.Events {
			watch.recordEvent(event.KV.Version)
		}
	}
}

func (l jsonLibrary) close() { l.client.CloseIdleConnections() }
