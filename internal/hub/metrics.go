package hub

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lockbox/internal/hub/wire"
)

type metrics struct {
	registry *prometheus.Registry
	refusals *prometheus.CounterVec
	streams  prometheus.Gauge

	records, rejected, pulled, submissions, relayed, shed prometheus.Counter
}

func newMetrics(s *server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("lockbox_hub_", registry))
	counter := func(name, help string) prometheus.Counter {
		return add.NewCounter(prometheus.CounterOpts{Name: name + "_total", Help: help})
	}
	gauge := func(name, help string, value func() int64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("ready", "1 if the hub takes devices and admins.", func() int64 {
		if s.unready() != nil {
			return 0
		}
		return 1
	})
	gauge("devices", "Devices connected to this hub.", s.devices.Load)
	gauge("devices_limit", "Devices that this hub will take.", func() int64 { return int64(s.limits.Devices) })
	gauge("circles", "Circles whose logs this hub holds.", func() int64 { return s.store.circles.Load() })
	gauge("peers", "Other hubs that this one is connected to.", func() int64 { return int64(s.peers.connected()) })
	gauge("list_serial", "Serial number of the hub list in use.", func() int64 { return int64(s.list.get().Serial) })
	return &metrics{
		registry:    registry,
		refusals:    add.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Connections refused, by reason."}, []string{"reason"}),
		streams:     add.NewGauge(prometheus.GaugeOpts{Name: "relay_streams", Help: "Streams being relayed."}),
		records:     counter("records", "Membership records taken."),
		rejected:    counter("rejected", "Messages with a record or statement that was left out."),
		pulled:      counter("pulled", "Circles pulled from other hubs because they differed."),
		submissions: counter("admin_submissions", "Logs submitted by admins."),
		relayed:     counter("relay_bytes", "Bytes relayed."),
		shed:        counter("shed", "Connections dropped before their handshake, under load."),
	}
}

func (m *metrics) refused(r *wire.Refusal) {
	m.refusals.WithLabelValues([...]string{"refilling", "full", "denied", "unreachable"}[r.Code-wire.Refilling]).Inc()
}

// serveStatus serves metrics and a health check until ctx ends.
func (s *server) serveStatus(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if refusal := s.unready(); refusal != nil {
			http.Error(w, refusal.Reason, http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ready")
	})
	web := &http.Server{Handler: mux, ReadHeaderTimeout: helloTimeout, IdleTimeout: 2 * time.Minute}
	defer context.AfterFunc(ctx, func() { _ = web.Close() })()
	if err := web.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	return nil
}
