package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

// connectTime is TCP's round trip and TLS's, and one more for frames both ways.
const connectTime = 6 * oneWay

// startAll starts devices that know each other, and waits until all is quiet.
func startAll(w *world, nodes []*node) {
	for _, d := range nodes {
		d.remember(nodes...)
		d.start(nil)
	}
	time.Sleep(5 * time.Second)
	w.converse(oneWay, nodes[0], nodes[1])
}

func TestFirstFrameTakesTwoAndAHalfRoundTrips(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		d[1].start(nil)
		d[0].remember(d[1])
		d[0].say("hello")
		d[0].start(nil)
		w.within(5*oneWay, "the first frame arrives", func() bool { return d[1].heard(d[0]) == "hello" })
	})
}

func TestSimultaneousDialsLoseNoWorkingSession(t *testing.T) {
	for skew := -8 * oneWay; skew <= 8*oneWay; skew += oneWay / 3 {
		inWorld(t, 2, func(w *world, d []*node) {
			first, second := d[0], d[1]
			if skew < 0 {
				first, second = second, first
			}
			for _, n := range d {
				n.say("hello")
				n.start(nil)
			}
			first.mesh.Introduce(second.id, []string{second.addr}, false)
			time.Sleep(skew.Abs())
			second.mesh.Introduce(first.id, []string{first.addr}, false)
			w.converse(connectTime+oneWay, d[0], d[1])
			time.Sleep(time.Minute)
			for i, n := range d {
				if open, used := n.count(d[1-i]); open != 1 || used != 1 {
					t.Errorf("skew %v: %d sessions open, %d ever used", skew, open, used)
				}
			}
		})
	}
}

func TestLateGreetingOfACrossedDialIsRefused(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		raw, err := d[1].Dial(w.t.Context(), d[0].addr)
		w.check(err)
		c, err := handshake(w.t.Context(), raw, d[1].key, d[0].id, link.ProtoSync)
		w.check(err)
		greeting, err := cbor.Marshal(note{Run: d[1].mesh.gossip.run, Number: 0})
		w.check(err)
		late := link.NewConn(c, nil, nil)
		late.Note(greeting)
		_ = late.Serve(func([]byte) error { t.Error("it was answered"); return io.EOF })
		w.converse(oneWay, d[0], d[1])
	})
}

func TestRestartedPeerReplacesItsDeadSession(t *testing.T) {
	for restarted := range 2 {
		inWorld(t, 2, func(w *world, d []*node) {
			startAll(w, d)
			w.setCut(d[restarted], true) // a power cut says no goodbye
			d[restarted].stop()
			time.Sleep(time.Second)
			w.setCut(d[restarted], false)
			d[restarted].addr = "10.0.1.1:7000"
			d[restarted].start(nil)
			w.converse(connectTime, d[0], d[1])
			if open, _ := d[1-restarted].count(d[restarted]); open != 1 {
				t.Errorf("%d sessions are open", open)
			}
		})
	}
}

func TestSilentPartitionHealsWithinSixSeconds(t *testing.T) {
	lengths := []time.Duration{3 * time.Minute, 3*time.Minute + 1500*time.Millisecond, 9 * time.Minute}
	for length := time.Second; length < 30*time.Second; length += 1900 * time.Millisecond {
		lengths = append(lengths, length)
	}
	for _, length := range lengths {
		t.Run(length.String(), func(t *testing.T) {
			inWorld(t, 2, func(w *world, d []*node) {
				startAll(w, d)
				w.setCut(d[0], true)
				d[0].say("lost")
				d[1].say("lost")
				time.Sleep(length)
				if length > deadAfter+tick && d[0].mesh.Online(d[1].id) {
					t.Error("the silent peer still counts as online")
				}
				w.setCut(d[0], false)
				w.converse(6*time.Second, d[0], d[1])
			})
		})
	}
}

func TestIdleCircleDialsNextToNothing(t *testing.T) {
	inWorld(t, 3, func(w *world, d []*node) {
		startAll(w, d)
		if dials := w.dialsDuring(10 * time.Minute); dials != 0 {
			t.Errorf("%d dials with everyone connected", dials)
		}
		d[2].stop()
		time.Sleep(eagerFor + time.Minute)
		if dials := w.dialsDuring(10 * time.Minute); dials > 2*23 {
			t.Errorf("two devices dialled one that is long gone %d times in ten minutes", dials)
		}
		if _, used := d[0].count(d[1]); used != 1 {
			t.Errorf("an idle pair went through %d sessions", used)
		}
	})
}

func TestWakeUpStartsAfresh(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		d[0].mesh.Woke()
		w.converse(connectTime+oneWay, d[0], d[1])
		if open, used := d[0].count(d[1]); open != 1 || used != 2 {
			t.Errorf("%d sessions open, %d ever used", open, used)
		}
	})
}

func TestNewcomerMeetsEveryoneThroughItsSponsor(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		newcomer := w.join()
		newcomer.remember(d[0])
		newcomer.nat = true
		newcomer.start(nil)
		time.Sleep(time.Second)
		if addrs := newcomer.mesh.Book()[d[1].id]; len(addrs) > 0 {
			t.Errorf("a stranger was told %v", addrs)
		}
		d[0].setLog(w.log)
		w.converse(2*connectTime, newcomer, d[1])
		d[1].setLog(w.log)
		w.within(0, "it is remembered", func() bool {
			book, _ := Remembered(d[1].home)
			return slices.Equal(book[newcomer.id], []string{newcomer.addr})
		})
	})
}

func TestDeviceWithoutALogReachesRememberedPeers(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		d[0].stop()
		d[0].addr, d[0].log = "10.0.1.1:7000", circle.Empty(w.log.ID())
		d[0].start(nil)
		w.converse(connectTime, d[0], d[1])
	})
}

func TestRemovedDeviceDialsButIsNotDialled(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		d[1].stop()
		w.evict(d[1])
		d[0].setLog(w.log)
		time.Sleep(time.Second)
		if dials := w.dialsDuring(time.Minute); dials != 0 || len(d[0].mesh.Peers()) != 0 {
			t.Errorf("%d dials to an evicted device; peers %v", dials, d[0].mesh.Peers())
		}
		d[1].log = w.log
		d[1].start(nil)
		w.converse(connectTime, d[0], d[1])
		w.within(strangerTime+2*tick, "it is shown out", func() bool { open, _ := d[0].count(d[1]); return open == 0 })
		if dials := w.dialsDuring(10 * time.Minute); dials > 30 {
			t.Errorf("it dialled %d times in ten minutes", dials)
		}
	})
}

func TestRebuffedDeviceDoesNotSpin(t *testing.T) {
	for _, evicted := range []bool{true, false} {
		inWorld(t, 3, func(w *world, d []*node) {
			if evicted {
				w.evict(d[2])
			}
			for _, n := range d {
				n.log, n.refuse, n.nat = w.log, d[2].id, n == d[2]
				n.say("hello")
			}
			d[2].remember(d...)
			d[0].start(nil)
			d[1].start(nil)
			d[2].start(nil)
			time.Sleep(2 * time.Minute)
			if _, sessions := d[0].count(d[2]); sessions > 120 || evicted && sessions > 15 {
				t.Errorf("evicted %v: %d sessions in two minutes", evicted, sessions)
			}
		})
	}
}

func TestStrangersCannotCrowdOutMembers(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		for range 2 * maxStrangers {
			s := w.stranger()
			s.remember(d[0])
			s.start(nil)
		}
		time.Sleep(2 * connectTime)
		d[0].mesh.mu.Lock()
		held := len(d[0].mesh.roster.peers)
		d[0].mesh.mu.Unlock()
		if _, used := d[0].count(d[1]); held > maxStrangers+1 || used != 1 {
			t.Errorf("%d peers held; the member went through %d sessions", held, used)
		}
	})
}

func TestRelayThenDirect(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		for _, n := range d {
			n.nat = true
			n.start(relay{n})
		}
		relayed := func() bool { return d[0].mesh.Peers()[0].Relayed || d[1].mesh.Peers()[0].Relayed }
		w.converse(time.Second, d[0], d[1])
		time.Sleep(time.Hour)
		if _, used := d[0].count(d[1]); !relayed() || used != 1 {
			t.Fatalf("relayed %v, through %d sessions", relayed(), used)
		}
		locked(d[1], func() bool { d[1].nat = false; return true })
		w.within(idlePace+connectTime, "the path is direct", func() bool { return !relayed() })
		w.converse(connectTime, d[0], d[1])
	})
}

// countingRelay counts the streams that it opens.
type countingRelay struct {
	relay
	streams *atomic.Int64
}

func (r countingRelay) DialRelay(ctx context.Context, id circle.DeviceID) (net.Conn, error) {
	r.streams.Add(1)
	return r.relay.DialRelay(ctx, id)
}

func TestRelayedSessionOpensStripesForLargeFramesOnly(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		var streams atomic.Int64
		for _, n := range d {
			n.nat = true
			n.start(countingRelay{relay{n}, &streams})
		}
		w.converse(time.Second, d[0], d[1])
		time.Sleep(time.Minute)
		before := streams.Load()
		for _, letter := range []string{"a", "b", "c"} {
			word := strings.Repeat(letter, 300_000)
			d[0].say(word)
			w.within(time.Second, "the frame arrives", func() bool { return d[1].heard(d[0]) == word })
			time.Sleep(10 * time.Minute)
		}
		if _, used := d[1].count(d[0]); before > 2 || streams.Load()-before != 24 || used != 1 {
			t.Errorf("%d streams, then %d more, in %d sessions", before, streams.Load()-before, used)
		}
	})
}

func TestDialsSettleOnlyAfterEveryMemberWasTried(t *testing.T) {
	for _, caller := range []string{"a member", "a device that it admitted"} {
		inWorld(t, 3, func(w *world, d []*node) {
			d[0].remember(d...)
			d[0].start(nil)
			time.Sleep(time.Hour) // d[0] now dials seldom
			d[2].start(nil)       // knows of an eviction, say, but not where d[0] is
			time.Sleep(time.Second)
			thief := d[1]
			if caller != "a member" {
				thief = w.join()
			}
			thief.remember(d[0])
			thief.start(nil)
			var first map[circle.DeviceID][]*talk
			w.within(2*connectTime, "the dials settle", func() bool {
				for _, sessions := range locked(d[0], func() []map[circle.DeviceID][]*talk { return d[0].settled }) {
					if first == nil && sessions[thief.id] != nil {
						first = sessions
					}
				}
				return first != nil
			})
			if first[d[2].id] == nil {
				t.Errorf("called by %s, it did not ask a member that it could reach", caller)
			}
		})
	}
}

func TestAnotherKeyAtTheAddressIsNoSession(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		other := w.stranger()
		other.addr = d[1].addr
		other.start(nil)
		d[0].remember(d[1])
		d[0].start(nil)
		w.within(connectTime, "the dial fails", func() bool { return errors.Is(d[0].mesh.Peers()[0].Err, ErrOtherDevice) })
		if open, _ := other.count(d[0]); open > 0 {
			t.Error("the other device got a session")
		}
	})
}

func TestInviteIsHandedOver(t *testing.T) {
	inWorld(t, 1, func(w *world, d []*node) {
		d[0].start(nil)
		newcomer := w.stranger()
		raw, err := newcomer.Dial(w.t.Context(), d[0].addr)
		w.check(err)
		c, _, err := link.Client(w.t.Context(), raw, newcomer.key, link.ProtoInvite)
		w.check(err)
		defer link.Reset(c)
		if got, err := io.ReadAll(c); string(got) != "welcome" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestPortIsKeptAcrossRuns(t *testing.T) {
	home := disk.Dir(t.TempDir())
	var asked []string
	network := spy{asked: &asked}
	if err := disk.WriteFile(home, bookName, bookFile{Port: 7123}.marshal()); err != nil {
		t.Fatal(err)
	}
	m, err := Listen(Config{Key: key(1), Listen: "127.0.0.1:0", Network: network, Disk: home})
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if want := []string{"127.0.0.1:7123", "127.0.0.1:0"}; !slices.Equal(asked, want) {
		t.Errorf("tried %v, not %v", asked, want)
	}
}

func TestNewerBookIsRefusedAndDamagedOneIgnored(t *testing.T) {
	if _, err := parseBook([]byte(`{"version": 2, "peers": []}`)); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("newer: %v", err)
	}
	if f, err := parseBook([]byte(`{"version": 1, "pee`)); err != nil || len(f.book()) > 0 {
		t.Errorf("damaged: %v, %v", f, err)
	}
}

func TestUsableAddresses(t *testing.T) {
	good := []string{"10.0.0.1:1", "[2001:db8::1]:7000", "nas.example:7000"}
	bad := []string{"", "10.0.0.1", ":7000", "0.0.0.0:1", "[::]:1", "224.0.0.1:1", "a:0", "a:http", "a\x1b[2J:1", strings.Repeat("a", 70) + ":1"}
	if got := usable(slices.Concat(bad, good, good)); !slices.Equal(got, good) {
		t.Errorf("kept %q", got)
	}
}

func TestLargestNoteFits(t *testing.T) {
	n := note{Run: 1 << 63, Number: 1 << 63, Port: 65535}
	for i := range maxAddrs {
		n.Addrs = append(n.Addrs, fmt.Sprintf("%0*d:1", maxAddrLen-2, i))
	}
	n.Others = slices.Repeat([]sighting{{Addrs: n.Addrs}}, maxOthers)
	if b, _ := cbor.Marshal(n); len(b) > link.MaxNote {
		t.Errorf("%d bytes", len(b))
	}
}

func FuzzNote(f *testing.F) {
	seed, _ := cbor.Marshal(note{Run: 1, Addrs: []string{"10.0.0.1:1"}, Others: []sighting{{Addrs: []string{"a:1"}}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		n, err := parseNote(b)
		if err != nil {
			return
		}
		b, _ = cbor.Marshal(n)
		if again, err := parseNote(b); err != nil || !reflect.DeepEqual(n, again) || len(b) > link.MaxNote {
			t.Errorf("%+v became %+v, %v", n, again, err)
		}
	})
}

func FuzzBook(f *testing.F) {
	f.Add(bookFile{Peers: map[string][]string{circle.DeviceID{1}.String(): {"a:1"}}}.marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		file, _ := parseBook(b)
		for _, addrs := range file.book() {
			if !slices.Equal(addrs, usable(addrs)) {
				t.Errorf("kept %q", addrs)
			}
		}
	})
}

// A movingRelay is a device that changes hubs.
type movingRelay struct {
	relay
	hub *atomic.Int64
}

func (r movingRelay) Attached() string { return strconv.FormatInt(r.hub.Load(), 10) }

func TestRelayedSessionFollowsTheDeviceToAnotherHub(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		var hub atomic.Int64
		for _, n := range d {
			n.nat = true
			n.start(movingRelay{relay{n}, &hub})
		}
		for moves := range 3 {
			time.Sleep(time.Minute)
			hub.Store(int64(moves / 2))
			for _, n := range d {
				n.mesh.HubAttached()
			}
			time.Sleep(10 * oneWay)
			w.converse(time.Second, d[0], d[1])
			if _, used := d[0].count(d[1]); used != 1+moves/2 {
				t.Fatalf("%d sessions after %d changes of hub", used, moves/2)
			}
		}
	})
}
