package census

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/wal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
)

// One circle in so many has a member with unsynced files, and one in a drawer.
const (
	unsyncedEvery = 20
	unseenEvery   = 30
)

func user(i int) string { return fmt.Sprintf("user%06d@example.com", i) }

// A history makes circles as they stand after a year.
type history struct {
	cert      *org.Cert
	key       ed25519.PrivateKey
	kem       []byte
	openEvery int
}

// fill writes the circles straight into the stopped hubs' logs and the admin's ledger.
func (r *Run) fill(ctx context.Context) error {
	secret := identity.Passphrase([]byte(passphrase))
	a, err := admin.Open(admin.Config{Home: r.path("admin"), Secret: secret, Network: link.TCP{}})
	if err != nil {
		return err
	}
	defer a.Close()
	var keys []any
	must.Get(0, cbor.Unmarshal(must.Get(identity.Open(secret, must.Get(os.ReadFile(r.path("admin/admin-keys")))))[1:], &keys))
	h := history{must.Get(org.ParseCert(keys[1].([]byte))), keys[0].([]byte), must.Get(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes(), r.OpenEvery}

	writing, stop := context.WithCancel(ctx)
	defer stop()
	var writers, makers errgroup.Group
	logs := make([]*wal.Log, r.Hubs)
	for i := range logs {
		must.Get(0, os.Mkdir(r.path("hub", i), 0o700))
		if logs[i], _, err = wal.Open(disk.Dir(r.path("hub", i)), nil); err != nil {
			return err
		}
		unfinishedSnapshot := func(yield func([]byte) bool) { <-writing.Done(); yield(nil) }
		writers.Go(func() error { return logs[i].Run(writing, unfinishedSnapshot) })
	}
	makers.SetLimit(runtime.GOMAXPROCS(0))
	for from, enrolled := 0, max(r.Users, r.Enrolled); from < enrolled && ctx.Err() == nil; from += admin.UsersInNotice {
		makers.Go(func() error {
			var users []string
			for i := from; i < min(from+admin.UsersInNotice, enrolled); i++ {
				users = append(users, user(i))
			}
			files, err := a.Staff.EnrolEach(users, admin.DefaultLifetime)
			for i := 0; err == nil && i < len(files) && from+i < r.Users; i++ {
				log, u := h.circle(from+i, must.Get(org.ParseEnrolment(files[i])))
				entry := wire.Encode(0, &wire.Push{Update: u})
				for _, place := range keepers.First(keepers.Order(a.Hubs(), log.ID())) {
					logs[place].Append(entry)
				}
				err = os.WriteFile(r.path("admin/ledger/", log.ID(), "-", log.Heads()[0]), log.Marshal(), 0o600)
			}
			return err
		})
	}
	err = makers.Wait()
	stop()
	return errors.Join(err, writers.Wait(), ctx.Err())
}

// circle has four or five members, one of them called "stolen", and two evictions.
func (h history) circle(n int, e *org.Enrolment) (*circle.Log, dossier.Update) {
	owner, first, now := org.NewKey(), org.NewKey(), time.Now()
	log := must.Get(circle.New(first, "desk", h.kem, owner, e))
	keys := map[circle.DeviceID]ed25519.PrivateKey{circle.IDOf(first): first}
	add := func(d *circle.Draft, signers ...ed25519.PrivateKey) {
		d.Time = now.Unix()
		must.Get(0, d.Sign(signers...))
		log = must.Get(log.Restore([][]byte{d.Marshal()}))
	}
	join := func(name string) circle.DeviceID {
		key := org.NewKey()
		keys[circle.IDOf(key)] = key
		add(must.Get(log.Join(circle.IDOf(key), name, h.kem, circle.IDOf(first), org.KeyOf(owner))), key, first, owner)
		return circle.IDOf(key)
	}
	for _, name := range []string{"stolen", "laptop", "tablet", "server"}[:3+n%2] {
		join(name)
	}
	u := dossier.Update{Circle: log.ID()}
	for _, name := range []string{"lost", "broken"} {
		eviction := must.Get(log.AdminEvict(join(name), h.cert))
		add(eviction, h.key)
		for _, m := range log.Members() {
			if n%h.openEvery == 0 && name == "broken" && m.Name == "laptop" {
				continue
			}
			u.Confirmations = append(u.Confirmations, dossier.Confirm(keys[m.ID], eviction.ID(), dossier.Rewrapped, now.Unix()))
		}
	}
	for _, m := range log.Members() {
		claims := []dossier.Claim{{Serial: serial(n, m.Name)}}
		u.Contacts = append(u.Contacts, dossier.Contact{Device: m.ID, Time: now.Unix(), Condition: &dossier.Condition{Version: "0.2.1", System: "linux/amd64", Stamp: now.UnixNano(), Claims: claims}})
	}
	if n%unsyncedEvery == 0 {
		u.Contacts[0].Condition.Unsynced = 3
	}
	if n%unseenEvery == 0 {
		u.Contacts[1].Time = now.AddDate(0, -2, 0).Unix()
	}
	u.Records = log.Since(nil)
	return log, u
}
