package web

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

var people = flag.Int("people", 1000, "how many people the console searches")

func TestConsoleFollowsAnEviction(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(3)
	user := "Zoë & " + hostile
	devices := company.Circle(user, "laptop", "desktop", hostile)
	away := devices[2]
	away.Stop()

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "zo")
	b.sees(user)
	b.inspect("search-hostile")
	b.press(user)
	b.sees("sponsored by laptop", "last contact")
	b.press("Evict laptop")
	b.sees("It admitted desktop", "sponsored by it")
	b.inspect("evict")
	b.press("Evict it")
	b.sees("✓\u00a0Accepted", "rewrapped", "has not heard", "Not yet seen by all")
	b.inspect("eviction")

	b.press("Fleet")
	b.sees("waits for " + hostile)
	company.Hubs[2].Kill()
	b.until(`document.querySelector(".pill.bad")?.innerText ?? ""`, "down")
	b.inspect("fleet")
	b.press(user)
	away.Up()
	b.sees("✓\u00a0Seen by all", "✓\u00a0Complete")

	b.press("Fleet")
	for _, format := range []string{"CSV", "JSON"} {
		report, err := admin.ParseReport([]byte(b.fetch("Download " + format)))
		if check(t, err); len(report.Rows) < 4 || report.Rows[1].State != "partial" || report.Rows[2].User != user || report.Rows[2].State != admin.Complete {
			t.Errorf("the %s report is %+v", format, report)
		}
	}
}

func person(i int) string { return fmt.Sprintf("user%05d@example.com", i) }

func found(a *admin.Admin, user string, kem []byte) (*circle.Log, error) {
	file, err := a.Staff.Enrol(user)
	if err != nil {
		return nil, err
	}
	enrolment, err := org.ParseEnrolment(file)
	if err != nil {
		return nil, err
	}
	_, key, _ := ed25519.GenerateKey(nil)
	_, owner, _ := ed25519.GenerateKey(nil)
	return circle.New(key, "laptop", kem, owner, enrolment)
}

// populate writes real, signed circles into the store of a stopped hub.
func populate(t *testing.T, a *admin.Admin, hub *proctest.Node) {
	store, _, err := wal.Open(disk.Dir(hub.Home), func([]byte, bool) error { return nil })
	check(t, err)
	kem, err := hpke.MLKEM768X25519().GenerateKey()
	check(t, err)
	var (
		work    errgroup.Group
		mu      sync.Mutex
		entries [][]byte
	)
	work.SetLimit(8)
	for i := range *people {
		work.Go(func() error {
			log, err := found(a, person(i), kem.PublicKey().Bytes())
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			entries = append(entries, wire.Encode(0, &wire.Push{Update: dossier.Update{Circle: log.ID(), Records: log.Since(nil)}}))
			store.Append(entries[len(entries)-1])
			return nil
		})
	}
	check(t, work.Wait())
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	work.Go(func() error { return store.Run(ctx, slices.Values(entries)) })
	check(t, store.Wait(ctx))
	stop()
	check(t, work.Wait())
}

func TestConsoleSearchesManyPeople(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	company := w.Org(1)
	a, err := admin.Open(admin.Config{Home: company.Admin.Home, Secret: identity.Passphrase(bytes.TrimSpace(w.ReadFile("unlock")))})
	check(t, err)
	defer a.Close()
	company.Hubs[0].Stop()
	populate(t, a, company.Hubs[0])
	company.Hubs[0].Up()

	b := browse(t, w, serve(t, company.Admin, "admin", "console"))
	b.fill("Any part", "user00")
	b.sees(person(0), "Keep typing")
	b.inspect("search")
	began := time.Now()
	b.fill("Any part", "987")
	b.until(`"[" + [...document.querySelectorAll("#results a")].map(a => a.innerText) + "]"`, "["+person(987)+"]")
	t.Logf("found one of %d people %v after the first of three keys", *people, time.Since(began))
	t.Logf("one search takes %s ms", b.eval(`(async () => { const began = performance.now();
		for (let i = 0; i < 20; i++) await (await fetch("?q=" + i)).text();
		return String((performance.now() - began) / 20) })()`))

	began = time.Now()
	b.press("Fleet")
	t.Logf("the fleet's page took %v", time.Since(began))
	b.sees(humanize.Comma(int64(*people)), "down to one device")
	b.reach("Next")
	b.enter()
	b.sees("101 to 200")
}
