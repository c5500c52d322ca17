package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/node/member"
)

// maxResponseBytes bounds the body of a response from a member.
const maxResponseBytes = 4 << 20

// A member that is cut off rejects connections for up to 0.6 s, to move the clients of a DNS name. The retries outlast that.
const (
	rejectionRetryCount    = 10
	rejectionRetryInterval = 100 * time.Millisecond
)

// clientFlags has the flags with which a subcommand reaches members. Their
// names and ETCDCTL_* variables are etcdctl's.
type clientFlags struct {
	// getTLS is set by the first loadTLS, so that all clients of a command share one read of a pipe.
	getTLS                    func() *tls.Config
	endpoints                 []string
	caFile, certFile, keyFile string
	user, password            string
	skipsTLSVerification      bool
	timeout                   time.Duration
	// wasRejected says for each endpoint whether its last request was rejected. newHTTPClient sets it, which enables retries.
	wasRejected *sync.Map
}

func (f *clientFlags) register(command *cobra.Command) {
	flags := command.Flags()
	endpoints := strings.Split(cmp.Or(os.Getenv("ETCDCTL_ENDPOINTS"), "127.0.0.1:2379"), ",")
	flags.StringSliceVar(&f.endpoints, "endpoints", endpoints, "client URLs (ETCDCTL_ENDPOINTS)")
	flags.StringVar(&f.caFile, "cacert", os.Getenv("ETCDCTL_CACERT"), "authorities that sign the members' certificates (ETCDCTL_CACERT)")
	flags.StringVar(&f.certFile, "cert", os.Getenv("ETCDCTL_CERT"), "client certificate (ETCDCTL_CERT)")
	flags.StringVar(&f.keyFile, "key", os.Getenv("ETCDCTL_KEY"), "private key of --cert (ETCDCTL_KEY)")
	skipsVerification, _ := strconv.ParseBool(os.Getenv("ETCDCTL_INSECURE_SKIP_TLS_VERIFY")) // An invalid value keeps the verification.
	flags.BoolVar(&f.skipsTLSVerification, "insecure-skip-tls-verify", skipsVerification, "accept any server certificate (ETCDCTL_INSECURE_SKIP_TLS_VERIFY)")
	flags.DurationVar(&f.timeout, "command-timeout", 2*time.Second, "timeout of each request")
}

// registerCredentials reads the variables after the flags, so that the help shows no password.
func (f *clientFlags) registerCredentials(command *cobra.Command) {
	command.Flags().StringVar(&f.user, "user", "", "NAME:PASSWORD of a user with the root role, if auth is enabled (ETCDCTL_USER)")
	command.Flags().StringVar(&f.password, "password", "", "password, if --user has only a name (ETCDCTL_PASSWORD)")
	command.PreRun = func(*cobra.Command, []string) {
		f.user, f.password = cmp.Or(f.user, os.Getenv("ETCDCTL_USER")), cmp.Or(f.password, os.Getenv("ETCDCTL_PASSWORD"))
	}
}

func (f *clientFlags) loadTLS() (*tls.Config, error) {
	if f.getTLS == nil {
		getTLS, err := f.watchTLSFiles()
		if err != nil {
			return nil, err
		}
		f.getTLS = getTLS
	}
	if len(f.endpoints) == 0 {
		return nil, errors.New("--endpoints is empty")
	}
	return f.getTLS(), nil
}

func (f *clientFlags) newHTTPClient() (*http.Client, error) {
	clientTLS, err := f.loadTLS()
	if err != nil {
		return nil, err
	}
	f.wasRejected = new(sync.Map)
	return &http.Client{
		Timeout:       f.timeout,
		Transport:     &http.Transport{TLSClientConfig: clientTLS},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}

// endpointStatus is the response of one endpoint. Either Status or Error is set.
type endpointStatus struct {
	Endpoint string         `json:"endpoint"`
	Status   *member.Status `json:"status,omitempty"`
	Error    string         `json:"error,omitempty"`
	// isUnreachable means that no process serves the endpoint. isRejected and isOtherProgram mean that the error is errRejected or errOtherProgram.
	isUnreachable, isRejected, isOtherProgram bool
	// isSilent means that the host has neither accepted nor refused the connection, so a process may run there.
	isSilent bool
}

// errRejected is the response of a member whose present state forbids the request.
var errRejected = errors.New("refused")

// errOtherProgram is a response that no member gives.
var errOtherProgram = errors.New("did not return a steadykv status")

// requestAll sends one request to each endpoint concurrently.
func (f *clientFlags) requestAll(ctx context.Context, client *http.Client, method, path string) []endpointStatus {
	responses := make([]endpointStatus, len(f.endpoints))
	var requests sync.WaitGroup
	for i, endpoint := range f.endpoints {
		requests.Go(func() {
			var isConnected atomic.Bool
			ctx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
				GetConn:     func(string) { isConnected.Store(false) },
				ConnectDone: func(_, _ string, err error) { isConnected.CompareAndSwap(false, err == nil) },
				GotConn:     func(httptrace.GotConnInfo) { isConnected.Store(true) }, // A reused connection has no ConnectDone.
			})
			client, baseURL := f.resolveEndpoint(client, endpoint)
			status, err := f.requestStatusWithRetries(ctx, client, method, baseURL+path, endpoint)
			responses[i] = endpointStatus{Endpoint: endpoint, Status: status}
			if err != nil {
				responses[i].Error, responses[i].isRejected, responses[i].isOtherProgram = err.Error(), errors.Is(err, errRejected), errors.Is(err, errOtherProgram)
				// A TCP proxy accepts the connection to a stopped member, and then closes it.
				responses[i].isUnreachable = !isConnected.Load() || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
				responses[i].isSilent = !isConnected.Load() && !errors.Is(err, syscall.ECONNREFUSED)
			}
		})
	}
	requests.Wait()
	return responses
}

func (f *clientFlags) completeURL(endpoint string) string {
	switch endpoint = strings.TrimSuffix(strings.TrimSpace(endpoint), "/"); {
	case strings.Contains(endpoint, "://"), strings.HasPrefix(endpoint, "unix:"), strings.HasPrefix(endpoint, "unixs:"):
		return endpoint
	case f.caFile != "" || f.certFile != "" || f.skipsTLSVerification:
		return "https://" + endpoint
	default:
		return "http://" + endpoint
	}
}

// requestStatusWithRetries repeats a request whose connection is rejected. A stopped member delays only the first of consecutive requests.
func (f *clientFlags) requestStatusWithRetries(ctx context.Context, client *http.Client, method, url, endpoint string) (*member.Status, error) {
	status, err := f.requestStatus(ctx, client, method, url)
	if f.wasRejected == nil {
		return status, err
	}
	wasRejected, _ := f.wasRejected.Load(endpoint)
	for count := 0; wasRejected != true && count < rejectionRetryCount && errors.Is(err, syscall.ECONNREFUSED) && wait.Sleep(ctx, rejectionRetryInterval) == nil; count++ {
		status, err = f.requestStatus(ctx, client, method, url)
	}
	f.wasRejected.Store(endpoint, errors.Is(err, syscall.ECONNREFUSED))
	return status, err
}

// getCredentials reads --user as etcdctl does: it is NAME:PASSWORD only without --password.
func (f *clientFlags) getCredentials() (name, password string) {
	if f.password != "" {
		return f.user, f.password
	}
	name, password, _ = strings.Cut(f.user, ":")
	return name, password
}

func (f *clientFlags) setCredentials(request *http.Request) {
	name, password := f.getCredentials()
	if strings.Contains(name, ":") {
		request.Header.Set(api.UserHeader, url.QueryEscape(name))
		request.SetBasicAuth("", password)
	} else if name != "" {
		request.SetBasicAuth(name, password)
	}
}

func (f *clientFlags) requestStatus(ctx context.Context, client *http.Client, method, url string) (*member.Status, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	f.setCredentials(request)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusConflict {
		return nil, fmt.Errorf("%w: %.200s", errRejected, strings.TrimSpace(string(body)))
	}
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s %w: %s", url, errOtherProgram, response.Status)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s: %.200s", url, response.Status, strings.TrimSpace(string(body)))
	}
	var status member.Status
	if err := json.Unmarshal(body, &status); err != nil {
		return nil, fmt.Errorf("%s %w: %w", url, errOtherProgram, err)
	}
	return &status, nil
}

// escapeText makes text from a member safe for a terminal and a table cell.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
