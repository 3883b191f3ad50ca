package signon

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
	"lockbox/test/hubtest"
	"lockbox/test/proctest"
)

// BenchmarkRollout signs on b.N people, 32 at a time, at six hub processes in three sites, of which
// one is down for the last tenth. It leaves out HTTPS, the provider and the hubs' limit on an admin's rate.
//
//	go test ./test/e2e/signon -run - -bench Rollout -benchtime 120000x -timeout 1h
func BenchmarkRollout(b *testing.B) {
	w := proctest.New(b)
	var hubs []*proctest.Node
	var addrs []string
	for i := range 6 {
		hubs = append(hubs, w.Node(fmt.Sprint("hub", i)))
		addrs = append(addrs, hubs[i].Addr)
	}
	a := must.Get(admin.Init(admin.Config{Home: w.Path("admin"), Secret: identity.RawKey([32]byte{}), Network: link.Internet{}}, "Example", addrs))
	defer a.Close()
	for i, hub := range hubs {
		hub.Serve = []string{"hub", "--admin-per-minute", "1000000", "--config", w.WriteFile(fmt.Sprint("config", i), string(must.Get(a.Operator.HubConfig(hub.Addr))))}
		hub.Up()
	}
	for i, hub := range hubs {
		if err := a.Operator.SetSite(b.Context(), hub.Addr, fmt.Sprint("site", i/2)); err != nil {
			b.Fatal(err)
		}
	}
	a.Connect()
	s, took := must.Get(a.Staff.SignOns()), make([]time.Duration, b.N)
	run := func(from, to, step int, want error) {
		var work errgroup.Group
		work.SetLimit(32)
		for i := from; i < to; i += step {
			work.Go(func() error {
				laptop, began := hubtest.NewApplicant(fmt.Sprintf("user%d@example.com", i), "laptop"), time.Now()
				if err := laptop.SignOn(b.Context(), s); !errors.Is(err, want) {
					return fmt.Errorf("user %d: %w", i, err)
				}
				took[i] = time.Since(began)
				return nil
			})
		}
		if err := work.Wait(); err != nil {
			b.Fatal(err)
		}
	}
	b.ResetTimer()
	for tenth := range 10 {
		if tenth == 9 {
			hubs[0].Kill()
			hubs[1].Kill()
		}
		from, to, began := b.N*tenth/10, b.N*(tenth+1)/10, time.Now()
		if run(from, to, 1, nil); to > from {
			part := slices.Sorted(slices.Values(took[from:to]))
			fmt.Printf("to %d: %.0f a second, median %v, p99 %v\n", to, float64(len(part))/time.Since(began).Seconds(), part[len(part)/2], part[len(part)*99/100])
		}
	}
	b.StopTimer()
	run(0, b.N, 20, admin.ErrHasCircle)
	b.ReportMetric(float64(len(must.Get(os.ReadDir(w.Path("admin/register"))))), "register-files")
}
