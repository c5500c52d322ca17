package config

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
)

const defaultClientPort = "2379"

// Proxy has the validated settings of `steadykv proxy`.
type Proxy struct {
	// Config has the settings for serving clients, and defaults in its other fields.
	Config
	Endpoints []url.URL
	// MemberTLS has --cacert, --cert and --key.
	MemberTLS TLS
	// SocketMode is the permissions of Unix sockets.
	SocketMode os.FileMode
	// AllowsAnyCaller disables the checks of proxy_access.go.
	AllowsAnyCaller bool
}

// sharedFlagNames are the flags of a member that mean the same for a proxy.
var sharedFlagNames = []string{
	"max-request-bytes", "max-concurrent-streams", "max-inflight-bytes", "max-inflight-response-bytes",
	"grpc-keepalive-min-time", "grpc-keepalive-interval", "grpc-keepalive-timeout", "enable-grpc-gateway",
	"cert-file", "key-file", "trusted-ca-file", "client-cert-auth", "auto-tls", "client-crl-file",
	"client-cert-allowed-hostname", "cipher-suites", "tls-min-version", "tls-max-version", "cors",
	"listen-metrics-urls", "metrics", "memory-mlock", "enable-pprof", "log-level", "log-format", "log-outputs",
}

// proxyParser holds the flag values from which validation derives a Proxy.
type proxyParser struct {
	*parser
	proxy Proxy
	// The scheme of an address depends on other flags.
	endpoints, listenAddresses []string
	socketMode                 string
}

func newProxyParser() *proxyParser {
	p := &proxyParser{parser: newParser()}
	f := flag.NewFlagSet("steadykv proxy", flag.ContinueOnError)
	f.SetOutput(io.Discard)
	for _, name := range sharedFlagNames {
		shared := p.flags.Lookup(name)
		f.Var(shared.Value, name, shared.Usage)
	}
	p.flags = f
	appendTo := func(list *[]string) func(string) error {
		return func(text string) error {
			*list = append(*list, splitList(text)...)
			return nil
		}
	}
	f.Func("endpoints", "Client URLs or HOST:PORT of the members, comma-separated. Required.", appendTo(&p.endpoints))
	f.Func("listen-client-urls", "URLs to listen on for gRPC and HTTP clients, such as unix:///run/steadykv.sock (default "+defaultClientURL+").", appendTo(&p.listenAddresses))
	f.Var((*urlsValue)(&p.AdvertiseClientURLs), "advertise-client-urls", "Client URLs that MemberList reports for every member, for clients that discover endpoints (default: the members' own).")
	f.StringVar(&p.proxy.MemberTLS.TrustedCAFile, "cacert", "", "Authorities that sign the members' certificates (default: the system's). It is reloaded when it changes.")
	f.StringVar(&p.proxy.MemberTLS.CertFile, "cert", "", "Client certificate to present to the members. It is reloaded when it changes.")
	f.StringVar(&p.proxy.MemberTLS.KeyFile, "key", "", "Private key of --cert.")
	f.Var((*listValue)(&p.ClientTLS.AllowedCommonNames), "client-cert-allowed-cn", "Common names of the clients that may use --cert (default: only clients that present --cert itself).")
	f.Var((*listValue)(&p.AllowedHosts), "host-whitelist", "Host names accepted in HTTP requests over TCP without TLS (default localhost).")
	f.StringVar(&p.Zone, "zone", "", "Zone of this machine. The proxy prefers the members with the same --zone.")
	f.StringVar(&p.socketMode, "socket-mode", "0600", "Permissions of Unix sockets. Whoever can write to one can use --cert.")
	f.BoolVar(&p.proxy.AllowsAnyCaller, "unsafe-allow-any-caller", false, "Let every process that can connect use the proxy's certificate and network access.")
	// These are the spellings of `etcd grpc-proxy`.
	for alias, name := range map[string]string{"listen-addr": "listen-client-urls", "metrics-addr": "listen-metrics-urls"} {
		f.Var(f.Lookup(name).Value, alias, "")
	}
	return p
}

// WriteProxyUsage describes the flags of a proxy.
func WriteProxyUsage(output io.Writer) { newProxyParser().writeUsage(output) }

// LoadProxy parses the arguments of `steadykv proxy`. The error is flag.ErrHelp after --help. It reads no
// variables, because ETCD_* may describe a member on the same machine, and ETCDCTL_* the proxy itself.
func LoadProxy(arguments []string) (*Proxy, error) {
	p := newProxyParser()
	if len(arguments) > 0 && arguments[0] == "start" {
		arguments = arguments[1:]
	}
	if err := p.parseArguments(arguments); err != nil {
		return nil, err
	}
	if err := errors.Join(p.parseEndpoints(), p.parseListeners()); err != nil {
		return nil, err
	}
	p.applyDefaults()
	err := errors.Join(p.validateLimits(), p.validateDiagnostics(), p.validateTLS())
	if len(p.AllowedHosts) == 0 && !p.proxy.AllowsAnyCaller {
		// A web page can point a name of its own at loopback.
		p.AllowedHosts = []string{"localhost"}
	}
	p.proxy.Config = p.Config
	if err := errors.Join(err, p.proxy.validateAccess(), p.proxy.rejectLoop()); err != nil {
		return nil, err
	}
	return &p.proxy, nil
}

func (p *proxyParser) parseEndpoints() (err error) {
	t := &p.proxy.MemberTLS
	hasTLSFlags := t.TrustedCAFile+t.CertFile+t.KeyFile != ""
	if p.proxy.Endpoints, err = parseAddresses(p.endpoints, hasTLSFlags); err != nil {
		return fmt.Errorf("--endpoints: %w", err)
	}
	switch t.IsEnabled = slices.ContainsFunc(p.proxy.Endpoints, UsesTLS); {
	case len(p.endpoints) == 0:
		return errors.New("--endpoints is required; list the members' client URLs, as in --endpoints 10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379")
	case t.IsEnabled && slices.ContainsFunc(p.proxy.Endpoints, func(u url.URL) bool { return !UsesTLS(u) }):
		return fmt.Errorf("--endpoints %q must use TLS for all members or for none", FormatURLs(p.proxy.Endpoints))
	case hasTLSFlags && !t.IsEnabled:
		return errors.New("--cacert, --cert and --key cannot be honored: --endpoints has no https URL")
	case (t.CertFile == "") != (t.KeyFile == ""):
		return errors.New("--cert and --key must be set together")
	}
	return nil
}

func (p *proxyParser) parseListeners() (err error) {
	if len(p.listenAddresses) == 0 {
		p.listenAddresses = []string{"127.0.0.1"}
	}
	if p.ListenClientURLs, err = parseAddresses(p.listenAddresses, p.ClientTLS.CertFile != "" || p.ClientTLS.IsSelfSigned); err != nil {
		return fmt.Errorf("--listen-client-urls: %w", err)
	}
	mode, err := strconv.ParseUint(p.socketMode, 8, 9)
	p.proxy.SocketMode = os.FileMode(mode)
	if err != nil || mode&0o222 == 0 {
		return fmt.Errorf("--socket-mode is %q, expected octal permissions that allow writing, such as 0600 or 0660", p.socketMode)
	}
	return nil
}

// parseAddresses is ParseURL for a list that may also have HOST, HOST:PORT and unix:PATH. It drops duplicates.
func parseAddresses(texts []string, usesTLS bool) (urls []url.URL, _ error) {
	for _, text := range texts {
		switch scheme, path, _ := strings.Cut(text, ":"); {
		case scheme == "unix" || scheme == "unixs":
			text = scheme + "://" + strings.TrimPrefix(path, "//")
		case strings.Contains(text, "://"):
		case usesTLS:
			text = "https://" + text
		default:
			text = "http://" + text
		}
		if u, err := url.Parse(text); err == nil && strings.HasPrefix(u.Scheme, "http") && u.Hostname() != "" && u.Port() == "" {
			u.Host = net.JoinHostPort(u.Hostname(), defaultClientPort)
			text = u.String()
		}
		parsed, err := ParseURL(text)
		if err != nil {
			return nil, err
		}
		if parsed.User != nil {
			return nil, fmt.Errorf("URL %q names an abstract socket, which has no permissions; use a path", text)
		}
		if !slices.Contains(urls, parsed) {
			urls = append(urls, parsed)
		}
	}
	return urls, nil
}

// rejectLoop rejects an endpoint that is the proxy itself.
func (p *Proxy) rejectLoop() error {
	getHost := func(u url.URL) string { return strings.Replace(u.Host, "localhost:", "127.0.0.1:", 1) }
	for _, endpoint := range p.Endpoints {
		for _, own := range p.ListenClientURLs {
			if getHost(own) == getHost(endpoint) && own.Path == endpoint.Path || isWildcard(own) && isLoopback(endpoint) && own.Port() == endpoint.Port() {
				return fmt.Errorf("--endpoints has %s, on which the proxy itself would listen; choose another address with --listen-client-urls", endpoint.String())
			}
		}
	}
	return nil
}
