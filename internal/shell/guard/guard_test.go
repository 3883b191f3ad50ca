package guard

import (
	"context"
	"crypto/ed25519"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// A scene is a guard, with one member and a hub that the test plays.
type scene struct {
	*Guard
	t      *testing.T
	hubKey ed25519.PrivateKey
	hubs   *org.HubList
	device *hubtest.Device
	peer   *hubtest.Device

	mu       sync.Mutex
	met      bool
	answers  bool // the member echoes a Ping
	pinged   int
	heard    time.Time
	checked  time.Time
	until    time.Time
	question *wire.Ask // as put to the member
}

func (s *scene) set(change func()) {
	s.mu.Lock()
	change()
	s.mu.Unlock()
	s.Look()
	synctest.Wait()
}

func (s *scene) Contact() ([]circle.DeviceID, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.met {
		return nil, time.Hour
	}
	return []circle.DeviceID{s.peer.ID}, time.Since(s.heard)
}

func (s *scene) Say(_ circle.DeviceID, message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, m, _ := wire.Decode(message)
	if ask, ok := m.(*wire.Ask); ok {
		s.question = ask
	} else if s.pinged++; s.answers {
		s.heard = time.Now().Add(time.Millisecond)
	}
}

func (s *scene) CheckedAt() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checked
}

func (s *scene) Ask(ctx context.Context, _ *wire.Ask) (*wire.Voucher, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *scene) Hubs() *org.HubList { return s.hubs }

// pass lets time go by with the device awake.
func (s *scene) pass(d time.Duration) {
	for ; d > 0; d -= time.Second {
		time.Sleep(min(d, time.Second))
		s.set(func() {})
	}
}

func (s *scene) want(talks bool, when string) {
	s.t.Helper()
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.until) != talks {
		s.t.Fatalf("%s: it talks: %v", when, !talks)
	}
}

func (s *scene) meet() { s.set(func() { s.met, s.answers, s.heard = true, true, time.Now() }) }

func (s *scene) attach() { s.set(func() { s.checked = time.Now() }) }

func play(t *testing.T, test func(*scene)) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a", "b")
		s := &scene{t: t, hubKey: org.NewKey(), device: d[0], peer: d[1]}
		d[0].Stop()
		d[1].Stop()
		s.hubs = must.Get(org.HubList{Org: "Example", Hubs: []org.Hub{{Addr: "hub:1", Key: org.KeyOf(s.hubKey)}}}.Sign(org.NewKey()))
		s.Guard = New(d[0].ID, d[0].Log, func() <-chan struct{} { return nil }, func(d time.Duration) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.until = time.Now().Add(d)
		})
		go s.Run(t.Context(), s, s)
		test(s)
	})
}

func TestWithoutAHubItWaitsFiveSecondsFromTheMeeting(t *testing.T) {
	play(t, func(s *scene) {
		s.pass(time.Minute)
		s.meet()
		s.pass(Patience - time.Millisecond)
		s.want(false, "just before its patience ends")
		s.pass(time.Millisecond)
		s.want(true, "after it")
	})
}

func TestOnlyAFreshVoucherFromAListedHubCounts(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.pass(time.Second)
		bring := func(key ed25519.PrivateKey, log *circle.Log, ask *wire.Ask) {
			s.Hear(s.peer.ID, wire.Encode(0, wire.Vouch(key, log, ask)))
		}
		bring(s.peer.Key, s.device.Log(), s.question)
		s.want(false, "on the member's own word")
		bring(s.hubKey, s.device.Log(), &wire.Ask{Asker: s.device.ID})
		s.want(false, "on another nonce")
		bring(s.hubKey, s.device.Log(), &wire.Ask{Asker: s.peer.ID, Nonce: s.question.Nonce})
		s.want(false, "on an answer to another asker")

		newer := must.Get(s.peer.Admit("c")).Log()
		bring(s.hubKey, newer, s.question)
		s.want(false, "while a record that was vouched for is withheld")
		if err := s.device.Merge(newer.Since(nil)); err != nil {
			t.Fatal(err)
		}
		s.Look()
		s.want(true, "with the record")
	})
}

func TestWakingHoldsItThoughItsConnectionsSeemOpen(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.attach()
		s.want(true, "with a hub's answer")
		time.Sleep(leave)
		s.want(false, "before it notices that it slept")
		s.pass(time.Second)
		s.want(false, "on an answer from before the sleep")
		s.attach()
		s.want(true, "with a new answer")
	})
}

func TestBeingCutOffHoldsItAndLosingOnlyTheHubDoesNot(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.attach()
		s.pass(time.Minute)
		s.set(func() { s.checked = time.Time{} })
		for range 60 {
			s.pass(time.Second)
			s.want(true, "in touch with a member")
		}
		s.attach()
		s.pass(time.Second)
		s.set(func() { s.checked, s.answers = time.Time{}, false })
		s.pass(probeTime)
		s.want(false, "cut off from both")
	})
}

func TestAMemberThatSpeaksFirstIsNotAskedForASignOfLife(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.attach()
		s.pass(time.Second)
		s.set(func() { s.checked, s.heard = time.Time{}, time.Now().Add(time.Nanosecond) })
		s.pass(2 * probeTime)
		s.want(true, "in touch with a member")
		s.set(func() {
			if s.pinged > 0 {
				t.Errorf("it asked %d times", s.pinged)
			}
		})
	})
}
