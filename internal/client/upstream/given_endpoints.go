package upstream

import (
	"errors"
	"time"
)

// parseEndpoints returns the URLs of Config.Endpoints, and whether any uses TLS.
func parseEndpoints(texts []string, defaultsToTLS bool) (urls []string, usesTLS bool, err error) {
	if len(texts) == 0 {
		return nil, false, errors.New("no endpoint is given")
	}
	for _, text := range texts {
		parsed, err := parseEndpoint(text, defaultsToTLS)
		if err != nil {
			return nil, false, err
		}
		urls, usesTLS = append(urls, parsed.String()), usesTLS || parsed.usesTLS()
	}
	return urls, usesTLS, nil
}

// followEndpoints applies a change of Config.GetEndpoints. It requires the mutex.
func (c *Cluster) followEndpoints() {
	if c.config.GetEndpoints == nil {
		return
	}
	texts, hasChanged := c.config.GetEndpoints()
	if !hasChanged {
		return
	}
	urls, _, err := parseEndpoints(texts, c.config.TLS != nil)
	if err != nil {
		go c.config.Logger.Warn("keeping the previous endpoints", "error", err)
		return
	}
	for _, m := range c.policy.SetEndpoints(urls, time.Now()) {
		l := c.findLink(m)
		l.endRoutes(ErrMoved)
		l.retire()
	}
}
