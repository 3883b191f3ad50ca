package hub_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// An appointee can also call the hubs without the checks that the admin package makes.
type appointee struct {
	*admin.Admin
	o    *hubtest.Org
	home string
	key  ed25519.PrivateKey
	cert *org.Cert
}

func appoint(t *testing.T, o *hubtest.Org, name string, role org.Role, term time.Duration) *appointee {
	var file []byte
	o.Check(o.Admin.Colleagues.Appoint(t.Context(), name, role, time.Now().Add(term), func(f []byte) error { file = f; return nil }))
	block, _ := pem.Decode(file)
	var invitation, keys []any
	o.Check(cbor.Unmarshal(block.Bytes, &invitation))
	o.Check(cbor.Unmarshal(invitation[0].([]byte)[1:], &keys))
	home := t.TempDir()
	return &appointee{o.Keep(admin.Accept(o.Config(home), file)), o, home, keys[0].([]byte), must.Get(org.ParseCert(keys[1].([]byte)))}
}

func (c *appointee) call(t *testing.T, hub int, m wire.Message) error {
	list := c.Hubs()
	conn, _, err := wire.Open[wire.Done](t.Context(), c.o.Host("admin"), c.key, list.Hubs[hub], nil, &wire.Admin{Hubs: list.Marshal(), Cert: c.cert.Marshal()}, nil)
	if err != nil {
		return err
	}
	caller := wire.NewCaller(conn, func(wire.Message) error { return nil })
	defer caller.Stop()
	_, err = wire.Call[wire.Done](t.Context(), caller, m)
	return err
}

func (c *appointee) eviction(d *hubtest.Device) *wire.Submit {
	log := must.Get(d.Log().Add(must.Get(d.Log().AdminEvict(d.ID, c.cert)), c.key))
	return &wire.Submit{Updates: []dossier.Update{{Circle: log.ID(), Records: log.Since(nil)}}}
}

func (c *appointee) notice(s org.Statement) *wire.Notices {
	s.Time = time.Now().Unix()
	return &wire.Notices{Notices: [][]byte{s.SignAsAdmin(c.cert, c.key)}}
}

// laptops gives the users u0, u1 and so on one device each, which has their name.
func laptops(o *hubtest.Org, n int) (all []*hubtest.Device) {
	for i := range n {
		all = append(all, o.Circle(fmt.Sprint("u", i), fmt.Sprint("u", i))...)
	}
	o.Pass(5 * time.Second)
	return all
}

func wantEvictions(t *testing.T, a *admin.Admin, n int) {
	t.Helper()
	all, err := a.Evictor.Evictions(t.Context(), "")
	if _, err = admin.SplitPartial(err); err != nil || len(all) != n {
		t.Fatalf("there are %d evictions, want %d: %v", len(all), n, err)
	}
}

func wantRefused(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got %v, want an error with %q", err, reason)
	}
}

func wantHeld(t *testing.T, err error) string {
	t.Helper()
	held, ok := errors.AsType[*admin.Held](err)
	if !ok {
		t.Fatalf("got %v, want it held", err)
	}
	return held.Requests[0]
}

func TestAHelpdesksLimitIsTheFleets(t *testing.T) {
	hubtest.Run(t, 7, func(t *testing.T, o *hubtest.Org) {
		all, desk := laptops(o, 7), appoint(t, o, "desk", org.Helpdesk, time.Hour)
		for i, d := range all[:5] {
			o.Check(desk.call(t, i, desk.eviction(d)))
		}
		for i := range o.Hubs {
			wantRefused(t, desk.call(t, i, desk.eviction(all[5])), "limit of 5")
		}
		forged := desk.eviction(all[6])
		o.Check(desk.call(t, 0, &wire.Receipts{Receipts: []wire.Receipt{wire.SignReceipt(desk.key, forged.Updates[0].Records[1])}}))
		wantRefused(t, desk.call(t, 0, forged), "limit of 5")
		o.Pass(time.Second)
		wantEvictions(t, o.Admin, 5)

		other, answers := appoint(t, o, "other", org.Helpdesk, time.Hour), make([]error, len(o.Hubs))
		var calls sync.WaitGroup
		for i := range o.Hubs {
			calls.Go(func() { answers[i] = other.call(t, i, &wire.Spend{Removals: []wire.Removal{{byte(i)}}, Limit: 100}) })
		}
		if calls.Wait(); strings.Count(fmt.Sprint(answers), "limit of 5") < 2 {
			t.Errorf("asking every hub at once gives %v", answers)
		}
	})
}

func TestAHelpdeskEvictsWithMostHubsDownAndThenAsks(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		ctx, all, desk := t.Context(), laptops(o, 6), appoint(t, o, "desk", org.Helpdesk, time.Hour)
		evict := func(i int) error { _, err := desk.Evictor.Evict(ctx, all[i].Name, all[i].Name); return err }
		for i := range 5 {
			if o.Check(evict(i)); i < 2 {
				o.Hubs[i].Stop()
			}
		}
		id := wantHeld(t, evict(5))
		if o.Pass(2 * time.Second); wantHeld(t, evict(5)) != id {
			t.Error("asking again made a second request")
		}
		wantEvictions(t, o.Admin, 5)
		_, err := desk.Approvals.Find(ctx, id, org.Approved)
		wantRefused(t, err, "needs the role admin")
		if err := desk.Approvals.Answer(ctx, must.Get(desk.Approvals.Find(ctx, id, org.Refused)), org.Refused); !admin.IsWaiting(err) {
			t.Fatal(err)
		}
		_, err = o.Admin.Approvals.Find(ctx, id, org.Approved)
		wantRefused(t, err, "desk has refused")
	})
}

func TestHubsHoldEachRoleToItsRights(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := laptops(o, 1)[0]
		eye, desk, sam := appoint(t, o, "eye", org.Auditor, time.Hour), appoint(t, o, "desk", org.Helpdesk, time.Hour), appoint(t, o, "sam", org.Admin, time.Hour)
		_, err := d.Log().AdminEvict(d.ID, eye.cert)
		wantRefused(t, err, "wrong signers")
		wantRefused(t, eye.call(t, 0, desk.eviction(d)), "needs the role helpdesk")
		offboarding := org.Statement{Kind: org.Offboarded, User: "u0", Earlier: true}
		for _, c := range []*appointee{eye, desk} {
			for _, m := range []wire.Message{&wire.Restore{}, &wire.Memory{}} {
				wantRefused(t, c.call(t, 0, m), "needs the role admin")
			}
			for _, kind := range []org.NoticeKind{org.Enrolled, org.Ended, org.Offboarded, org.Relisted, org.Ruled, org.Renewed, org.Approved, 99} {
				wantRefused(t, c.call(t, 0, c.notice(org.Statement{Kind: kind, User: "u0"})), "malformed")
			}
			_, err := org.Enrol(rand.Reader, c.cert, c.key, "eve", c.Hubs())
			wantRefused(t, err, "not issued by an admin")
			o.Check(c.call(t, 0, sam.notice(offboarding)))
		}
		owner := org.NewKey()
		phrase := must.Get(d.Log().ForgottenPhrase(org.KeyOf(owner), d.ID))
		o.Check(errors.Join(phrase.Sign(owner, d.Key), phrase.Approve(desk.cert, desk.key)))
		wantRefused(t, desk.call(t, 0, &wire.Submit{Updates: []dossier.Update{{Circle: d.Log().ID(), Records: [][]byte{phrase.Marshal()}}}}), "wrong signers for a phrase")
		if wantEvictions(t, eye.Admin, 0); eye.Staff.IsOffboarded("u0") {
			t.Error("an admin's offboarding got in uncounted")
		}
	})
}

func TestAMassOffboardingNeedsASecondAdmin(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		ctx, users := t.Context(), []string{}
		for i := range org.Admin.PerHour() + 1 {
			users = append(users, fmt.Sprint("u", i))
		}
		laptops(o, 2)
		must.Get(o.Admin.Staff.EnrolEach(users[2:], time.Hour))
		if unheard := o.Admin.Operator.Announce(ctx); unheard != nil {
			t.Fatal(unheard)
		}
		sam, kim := appoint(t, o, "sam", org.Admin, time.Hour), appoint(t, o, "kim", org.Admin, time.Hour)
		plan := must.Get(sam.Staff.PlanOffboarding(ctx, strings.NewReader("user\n"+strings.Join(users, "\n"))))
		id := wantHeld(t, sam.Staff.OffboardAll(ctx, plan))

		_, err := sam.Approvals.Find(ctx, id, org.Approved)
		wantRefused(t, err, "your own")
		var digest []byte
		must.Get(fmt.Sscanf(id, "%x", &digest))
		unapproved := sam.notice(org.Statement{Kind: org.Approved, Request: org.NoticeID(digest)})
		for _, user := range users {
			unapproved.Notices = append(unapproved.Notices, sam.notice(org.Statement{Kind: org.Offboarded, User: user, Earlier: true}).Notices...)
		}
		wantRefused(t, sam.call(t, 0, unapproved), "limit of 25")
		wantEvictions(t, o.Admin, 0)

		request := must.Get(kim.Approvals.Find(ctx, id, org.Approved))
		o.Check(kim.Approvals.Answer(ctx, request, org.Approved))
		o.Check(kim.Staff.OffboardAll(ctx, must.Get(kim.Approvals.Plan(ctx, request))))
		wantEvictions(t, o.Admin, 2)

		eye := appoint(t, o, "eye", org.Auditor, time.Hour)
		o.Check(errors.Join(o.Admin.Close(), sam.Close()))
		refillBy(t, kim)
		if wantEvictions(t, eye.Admin, 2); !eye.Staff.IsOffboarded("u25") {
			t.Error("the refill left out an offboarding")
		}
	})
}

// refillBy empties every hub, and connects one appointee to them.
func refillBy(t *testing.T, c *appointee) {
	c.o.Check(c.Close())
	for _, h := range c.o.Hubs {
		h.Stop()
		h.Empty()
	}
	for _, h := range c.o.Hubs {
		h.Start()
	}
	c.o.Pass(5 * time.Second)
	c.Admin = c.o.Keep(admin.Open(c.o.Config(c.home)))
	c.Fleet.Health(t.Context())
	c.o.Pass(5 * time.Second)
}

func TestAnExpiredKeyOnlyRefillsUntilItIsRenewed(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		ctx, all := t.Context(), laptops(o, 3)
		desk, eye := appoint(t, o, "desk", org.Helpdesk, time.Minute), appoint(t, o, "eye", org.Auditor, time.Hour)
		must.Get(desk.Evictor.Evict(ctx, "u0", "u0"))
		all[0].Stop()
		o.Check(o.Admin.Close())
		o.Pass(time.Minute)
		wantRefused(t, desk.call(t, 0, desk.eviction(all[1])), "has expired")
		wantRefused(t, desk.call(t, 0, &wire.Find{User: "u1"}), "has expired")
		refillBy(t, desk)
		wantEvictions(t, eye.Admin, 1)

		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		wantRefused(t, o.Admin.Colleagues.Renew("Example", time.Now()), "never expires")
		o.Check(o.Admin.Colleagues.Renew("desk", time.Now().Add(time.Hour)))
		if unheard := o.Admin.Operator.Announce(ctx); unheard != nil {
			t.Fatal(unheard)
		}
		o.Pass(30 * time.Second)
		must.Get(desk.Evictor.Evict(ctx, "u1", "u1"))
		o.Check(errors.Join(o.Admin.Close(), eye.Close()))
		refillBy(t, desk)
		wantRefused(t, desk.call(t, 0, desk.eviction(all[2])), "which admins are revoked")
		o.Check(desk.call(t, 0, &wire.Spend{Removals: []wire.Removal{{1}}})) // The hubs have its renewal from it alone.
		must.Get(o.Keep(admin.Open(o.Config(o.Home))).Operator.Refill(ctx))
		o.Check(desk.call(t, 0, desk.eviction(all[2])))
	})
}

func TestAnExpiredKeysRefillSaysWhatItDelivered(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		all := laptops(o, 1)
		desk, eye := appoint(t, o, "desk", org.Helpdesk, time.Minute), appoint(t, o, "eye", org.Auditor, time.Hour)
		must.Get(desk.Evictor.Evict(t.Context(), "u0", "u0"))
		all[0].Stop()
		o.Check(o.Admin.Close())
		o.Pass(time.Minute)
		refillBy(t, desk)
		if hubs, err := desk.Operator.Refill(t.Context()); hubs != 2 || !admin.IsWaiting(err) || !strings.Contains(err.Error(), "has expired") {
			t.Errorf("on %d hubs: %v", hubs, err)
		}
		wantEvictions(t, eye.Admin, 1)
	})
}

func TestAHelpdesksCountOutlastsRestartsInTurn(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		all, desk := laptops(o, 6), appoint(t, o, "desk", org.Helpdesk, 2*time.Hour)
		o.Hubs[0].Stop()
		o.Pass(10 * time.Second)
		for _, d := range all[:5] {
			o.Check(desk.call(t, 1, desk.eviction(d)))
		}
		for _, h := range o.Hubs {
			h.Stop()
			h.Start()
			o.Pass(10 * time.Second)
		}
		wantRefused(t, desk.call(t, 0, desk.eviction(all[5])), "limit of 5")
	})
}
