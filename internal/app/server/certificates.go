package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	certificateCheckInterval   = 5 * time.Second
	certificateWarningInterval = time.Hour
)

// certificateMonitor reports the expiry of the TLS files. Only run reads them, so a hung disk delays no status or scrape.
type certificateMonitor struct {
	expiries atomic.Pointer[[]config.CertificateExpiry]
}

func startCertificateMonitor(ctx context.Context, settings *config.Config, logger *slog.Logger) *certificateMonitor {
	m := &certificateMonitor{}
	m.expiries.Store(new(settings.ReadCertificateExpiries()))
	if len(*m.expiries.Load()) > 0 {
		go m.run(ctx, settings, logger)
	}
	return m
}

func (m *certificateMonitor) run(ctx context.Context, settings *config.Config, logger *slog.Logger) {
	for warnTime := (time.Time{}); ctx.Err() == nil; _ = wait.Sleep(ctx, certificateCheckInterval) {
		expiries, now := settings.ReadCertificateExpiries(), time.Now()
		m.expiries.Store(&expiries)
		if now.Sub(warnTime) < certificateWarningInterval {
			continue
		}
		for _, expiry := range expiries {
			if problem := expiry.Describe(now); problem != "" {
				logger.Warn("a certificate needs renewal", "problem", problem)
				warnTime = now
			}
		}
	}
}

func (m *certificateMonitor) describeExpired() (problems []string) {
	for _, expiry := range *m.expiries.Load() {
		if now := time.Now(); now.After(expiry.NotAfter) {
			problems = append(problems, expiry.Describe(now))
		}
	}
	return problems
}

// Describe sends nothing, which makes this an unchecked collector.
func (m *certificateMonitor) Describe(chan<- *prometheus.Desc) {}

func (m *certificateMonitor) Collect(output chan<- prometheus.Metric) {
	expiringCount := 0.0
	for _, expiry := range *m.expiries.Load() {
		description := prometheus.NewDesc("steadykv_certificate_expiry_timestamp_seconds", "When the file of a flag stops being valid.", []string{"flag"}, nil)
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(expiry.NotAfter.Unix()), expiry.Flag)
		if expiry.Describe(time.Now()) != "" {
			expiringCount++
		}
	}
	description := prometheus.NewDesc("steadykv_expiring_certificates", "TLS files in the last fifth of their validity and its last 30 days, or beyond it.", nil, nil)
	output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, expiringCount)
}
