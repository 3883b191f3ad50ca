package clearance

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/contact"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// A scene is a Watch, with one member and a hub that the test plays.
type scene struct {
	*Watch
	t      *testing.T
	hubKey ed25519.PrivateKey
	hubs   *org.HubList
	device *hubtest.Device
	peer   *hubtest.Device
	// vouchers has the answers of its own hub.
	vouchers chan *wire.Voucher

	mu        sync.Mutex
	met       bool
	answers   bool // the member echoes a Ping
	pinged    int
	heard     time.Time
	checked   time.Time
	until     time.Time
	pairUntil time.Time
	queried   [keepers.Count]chan []circle.RecordID
	question  *wire.Ask // as put to the member
	// standstill is how long the Watch's next look takes.
	standstill time.Duration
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
	standstill := s.standstill
	s.standstill = 0
	s.mu.Unlock()
	time.Sleep(standstill)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.checked
}

func (s *scene) Ask(ctx context.Context, _ *wire.Ask) (*wire.Voucher, error) {
	select {
	case v := <-s.vouchers:
		return v, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *scene) Connected() bool          { return !s.CheckedAt().IsZero() }
func (*scene) AwaitBacklog(time.Duration) {}

func (s *scene) Query(ctx context.Context, nth int) ([]circle.RecordID, error) {
	reply := make(chan []circle.RecordID, 1)
	s.mu.Lock()
	s.queried[nth] = reply
	s.mu.Unlock()
	select {
	case heads := <-reply:
		return heads, nil
	case <-s.t.Context().Done(): // It ignores ctx, so that an answer can come late.
		return nil, ctx.Err()
	}
}

// lastQuery returns where to put the answer to the latest query to a keeper, or nil.
func (s *scene) lastQuery(nth int) chan []circle.RecordID {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queried[nth]
}

func (s *scene) Log() *circle.Log                    { return s.device.Log() }
func (*scene) Changed(replica.Topic) <-chan struct{} { return nil }
func (*scene) HubVouched()                           {}
func (*scene) Hurry()                                {}

func (s *scene) TalkOnlyToDepot(time.Duration) { s.TalkFor(0) }

func (s *scene) TalkFor(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Now().Add(d)
}

func (s *scene) TalkTo(_ circle.DeviceID, d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pairUntil = time.Now().Add(d)
}

func (s *scene) wantPair(talks bool, when string) {
	s.t.Helper()
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.pairUntil) != talks {
		s.t.Fatalf("%s: it talks to the newcomer: %v", when, !talks)
	}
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
		s := &scene{t: t, hubKey: org.NewKey(), device: d[0], peer: d[1], vouchers: make(chan *wire.Voucher, 1)}
		d[0].Stop()
		d[1].Stop()
		s.hubs = must.Get(org.HubList{Org: "Example", Hubs: []org.Hub{{Addr: "hub:1", Key: org.KeyOf(s.hubKey)}}}.Sign(org.NewKey()))
		s.Watch = New(d[0].ID, s)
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

func TestOnlyAFreshAnswerToAQueryCounts(t *testing.T) {
	play(t, func(s *scene) {
		late := s.lastQuery(0)
		s.pass(queryLife)
		late <- s.Log().Heads()
		s.want(false, "on an answer that was held up")

		s.Prompt()
		before := s.lastQuery(0)
		s.Hold()
		synctest.Wait()
		before <- s.Log().Heads()
		s.want(false, "on an answer to a query from before it moved")

		newer := must.Get(s.peer.Admit("c")).Log()
		s.lastQuery(0) <- newer.Heads()
		s.want(false, "while it lacks a record that the hub has")
		if err := s.device.Merge(newer.Since(nil)); err != nil {
			t.Fatal(err)
		}
		s.Look()
		s.want(true, "with the record")
		s.pass(probeTime)
		s.want(false, "once it has found neither a member nor a connection to a hub")
	})
}

func TestOtherKeepersAreAskedSoonOrAtOnceIfSomeoneWaits(t *testing.T) {
	play(t, func(s *scene) {
		if s.lastQuery(0) == nil || s.lastQuery(1) != nil {
			t.Fatal("it did not begin with the first keeper alone")
		}
		s.Want()
		s.lastQuery(2) <- s.Log().Heads()
		s.want(true, "on the third keeper's answer")
		s.Hold()
		before := s.lastQuery(1)
		s.pass(wantTime)
		if s.lastQuery(1) == before {
			t.Fatal("it did not ask again")
		}
	})
}

func TestASponsorTalksToItsNewcomerAlone(t *testing.T) {
	for name, end := range map[string]func(*scene){
		"a sleep":             func(s *scene) { s.pass(Patience); time.Sleep(leave); s.Look() },
		"a move":              func(s *scene) { s.Hold() },
		"a minute":            func(s *scene) { s.pass(JoinTime) },
		"an earlier meeting":  func(s *scene) { s.meet(); s.pass(Patience + overlap) },
		"a clock that is off": func(s *scene) { s.Joined(s.peer.ID, time.Now().Add(time.Hour)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.Joined(s.peer.ID, time.Now())
				s.wantPair(true, "after the join")
				s.want(false, "after the join")
				end(s)
				s.wantPair(false, "after "+name)
			})
		})
	}
}

func TestAnAnswerFromTheLastNetworkDoesNotEndAHold(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.attach()
		s.pass(time.Second)
		s.Hold()
		s.want(false, "on an answer from before it moved")
		s.attach()
		s.want(true, "with a new one")
	})
}

func TestAShortPauseDelaysFileDataAndEndsNoSession(t *testing.T) {
	const trip = 40 * time.Millisecond
	vouch := func(s *scene, log *circle.Log) {
		time.AfterFunc(lateLook+trip, func() { s.vouchers <- wire.Vouch(s.hubKey, log, &wire.Ask{}) })
	}
	for name, c := range map[string]struct {
		before func(*scene)
		want   time.Duration
	}{
		"a hub vouches":        {func(s *scene) { vouch(s, s.Log()) }, trip},
		"a record has to come": {func(s *scene) { vouch(s, must.Get(s.peer.Admit("c")).Log()) }, Patience},
		"the hub is silent":    {func(*scene) {}, Patience},
		"it had no hub": {func(s *scene) {
			s.set(func() { s.checked = time.Time{} })
			s.pass(2 * probeTime)
		}, contact.AskTime},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.meet()
				s.attach()
				c.before(s)
				time.Sleep(lateLook)
				for _, want := range []time.Duration{c.want, 0} {
					began := time.Now()
					tick := time.AfterFunc(4*time.Second, s.Look)
					if s.Heed(); time.Since(began) != want {
						s.t.Fatalf("a frame waited %v, want %v", time.Since(began), want)
					}
					tick.Stop()
					s.want(true, "after the pause")
				}
			})
		})
	}
}

func TestADepotThatIsHeardKeepsItsSessionAndItsFramesWaitOutTheHold(t *testing.T) {
	for _, heard := range []bool{true, false} {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
			play(t, func(s *scene) {
				var packets atomic.Uint64
				s.FollowDepot(packets.Load)
				s.ReachedDepot(true)
				s.attach()
				s.set(func() { s.checked = time.Time{} })
				if heard {
					packets.Add(1)
				}
				s.pass(probeTime)
				s.want(false, "with no hub and no member")
				if lapsed := len(s.Lapsed()) > 0; lapsed == heard {
					s.t.Fatalf("heard is %t, and so is that the depot's session ends", heard)
				} else if lapsed {
					return
				}
				var passed atomic.Bool
				go func() { s.HeedDepot(s.t.Context()); passed.Store(true) }()
				s.pass(Patience - time.Second)
				early := passed.Load()
				s.pass(time.Second)
				if early || !passed.Load() {
					s.t.Errorf("a frame passes before the patience ends: %t, and after: %t", early, passed.Load())
				}
			})
		})
	}
}

func TestAStandstillDoesNotUseUpTheWaitForAHub(t *testing.T) {
	play(t, func(s *scene) {
		s.meet()
		s.pass(time.Second)
		s.set(func() { s.standstill = Patience })
		time.Sleep(Patience)
		s.want(false, "as it goes on")
		s.pass(Patience - time.Second)
		s.want(true, "once the hubs have had their time")
	})
}
