package harness

import "strings"

// NewProxy configures a `steadykv proxy` for all members without starting it. With Options.Authority it
// uses mutual TLS on both sides, and the certificate of the harness's clients. NewClient takes the result.
func (c *Cluster) NewProxy(arguments ...string) *Member {
	c.t.Helper()
	proxy, err := c.Cluster.NewProxy(c.Endpoints())
	RequireNoError(c.t, err)
	proxy.Binary = requireBinary(c.t, c.buildServer)
	if c.authority != nil {
		identity := c.authority.Issue(c.t, proxy.Name, "127.0.0.1", "localhost")
		proxy.ClientURL = strings.Replace(proxy.ClientURL, "http:", "https:", 1)
		proxy.Arguments = append(proxy.Arguments,
			"--cacert="+c.authority.CertFile, "--cert="+c.clientCertificate.CertFile, "--key="+c.clientCertificate.KeyFile,
			"--trusted-ca-file="+c.authority.CertFile, "--cert-file="+identity.CertFile, "--key-file="+identity.KeyFile)
	}
	proxy.Arguments = append(proxy.Arguments, arguments...)
	return proxy
}

// StartProxy starts the result of NewProxy, and waits until it is ready.
func (c *Cluster) StartProxy(arguments ...string) *Member {
	c.t.Helper()
	proxy := c.NewProxy(arguments...)
	c.StartMembers(proxy)
	return proxy
}
