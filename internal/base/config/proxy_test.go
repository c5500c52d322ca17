package config

import (
	"fmt"
	"strings"
	"testing"
)

const (
	proxyWithCertificate = "--endpoints a --cert c --key k "
	mutualTLSFlags       = " --cert-file c --key-file k --trusted-ca-file ca"
)

// validProxyArguments has the endpoints and the listen URLs of each command line.
var validProxyArguments = map[string]string{
	"--endpoints a,b:1,http://c,http://d:2/,[::1],a":                           "[http://a:2379 http://b:1 http://c:2379 http://d:2 http://[::1]:2379] [http://127.0.0.1:2379]",
	"start -endpoints=a --endpoints b --listen-addr localhost:23790":           "[http://a:2379 http://b:2379] [http://localhost:23790]",
	"--endpoints a --cacert ca --listen-client-urls http://[::1]:1":            "[https://a:2379] [http://[::1]:1]",
	"--endpoints a --listen-client-urls unix:/s --socket-mode 666":             "[http://a:2379] [unix:///s]",
	"--endpoints unix:///m --listen-client-urls unix:s,unix://t:0":             "[unix:///m] [unix://s unix://t:0]",
	proxyWithCertificate + "--listen-client-urls unix:///s --socket-mode 0660": "[https://a:2379] [unix:///s]",
	proxyWithCertificate + "--listen-client-urls 0.0.0.0:1" + mutualTLSFlags:   "[https://a:2379] [https://0.0.0.0:1]",
	proxyWithCertificate + "--unsafe-allow-any-caller":                         "[https://a:2379] [http://127.0.0.1:2379]",
}

func TestProxyAcceptsCommonSpellings(t *testing.T) {
	for arguments, expected := range validProxyArguments {
		if settings, err := LoadProxy(strings.Fields(arguments)); err != nil {
			t.Errorf("%s: %v", arguments, err)
		} else if actual := fmt.Sprint(FormatURLs(settings.Endpoints), FormatURLs(settings.ListenClientURLs)); actual != expected {
			t.Errorf("%s gave %s, expected %s", arguments, actual, expected)
		}
	}
}

func TestProxyRejectsUnsafeAndInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		proxyWithCertificate: "could use the certificate of --cert",
		proxyWithCertificate + "--cert-file c --key-file k":                                                                         "could use the certificate of --cert",
		proxyWithCertificate + "--auto-tls":                                                                                         "could use the certificate of --cert",
		proxyWithCertificate + "--listen-client-urls https://127.0.0.1:1,http://127.0.0.1:2" + mutualTLSFlags:                       "connect to http://127.0.0.1:2 could",
		proxyWithCertificate + "--listen-client-urls http://127.0.0.1:1 --listen-metrics-urls https://127.0.0.1:2" + mutualTLSFlags: "could use",
		proxyWithCertificate + "--listen-client-urls unix:///s --socket-mode 666":                                                   "every local user",
		proxyWithCertificate + "--listen-client-urls unix:@s":                                                                       "abstract socket",
		"--endpoints unix:///m":                                "could use the Unix socket",
		"--endpoints a --listen-client-urls :2379":             "other machines",
		"--endpoints a --listen-client-urls http://10.0.0.1:1": "other machines",
		"":                                 "--endpoints is required",
		"--endpoints localhost:2379":       "the proxy itself",
		"--endpoints http://a,https://b":   "for all members or for none",
		"--endpoints http://a --cacert ca": "no https URL",
		"--endpoints a --cert c":           "set together",
		"--endpoints ftp://a":              "must have the scheme",
		"--endpoints a --socket-mode rw":   "expected octal",
		"--endpoints a --data-dir d":       "see steadykv proxy --help",
		"--endpoints a b":                  `unexpected argument "b"`,
	} {
		if _, err := LoadProxy(strings.Fields(arguments)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, expected %q", arguments, err, expected)
		}
	}
}

func FuzzLoadProxy(f *testing.F) {
	for arguments := range validProxyArguments {
		f.Add(arguments)
	}
	f.Fuzz(func(t *testing.T, arguments string) {
		settings, err := LoadProxy(strings.Fields(arguments))
		if err != nil || settings.MemberTLS.CertFile == "" || settings.AllowsAnyCaller {
			return
		}
		for _, u := range settings.ListenClientURLs {
			network, address := GetAddress(u)
			isPrivateFile := network == "unix" && address[0] != '@' && address[0] != 0 && settings.SocketMode&0o002 == 0
			if !isPrivateFile && (!UsesTLS(u) || settings.ClientTLS.TrustedCAFile == "") {
				t.Errorf("anybody can use --cert through %s", u.String())
			}
		}
	})
}
