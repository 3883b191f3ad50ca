package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	// devicePatience is just over the device's own. Its peers must hear that it
	// has gone before they ask for relays to it.
	devicePatience = wire.Silence + time.Second
	// deviceFrame holds circle.MaxStanding records of the usual size twice over.
	deviceFrame = 4 << 20
	// contactEvery is how often a session's contact enters the dossier.
	contactEvery = time.Hour
	strangerTime = time.Minute

	// A device that talks faster is made to wait. The allowance is each
	// device's own, or a thief could use up its owner's.
	messagesPerSecond = 20
	messageBurst      = 100
)

var errUnchecked = wire.Refuse(wire.Refilling, "it does not know this device, and has yet to hear from the circle's other keepers")

var errNotMember = wire.Refuse(wire.Denied, "this device is not a member of a circle that the hub knows")

var errFull = wire.Refuse(wire.Full, "it has all the devices that it can hold")

var errReplaced = wire.Refuse(wire.Replaced, "another connection has come with this device's key")

var errUnsure = wire.Refuse(wire.Refilling, "the hub cannot reach enough of the circle's keepers")

// A session is one device's connection.
type session struct {
	conn    *wire.Conn
	device  circle.DeviceID
	room    *room
	seated  atomic.Bool  // it has a place in the room
	unsure  atomic.Bool  // it has yet to be sent Checked
	guarded atomic.Bool  // its keys need its share
	asking  atomic.Int32 // vouchers that it waits for

	watching bool         // it is attached to another hub
	uncount  func()       // takes a watcher out of the hub's count, once
	skipped  int          // beats in a row; only the store's beat uses it
	heard    atomic.Int64 // the date of its last message whose date is known
	advising sync.Mutex
	leasing  sync.Mutex
	lease    *wire.Lease // as last sent

	// The room's lock guards these.
	heads    []circle.RecordID // what it has, or has been sent
	reported []circle.RecordID
	differs  time.Time // since when its log has not been ours, or zero
	addrs    []string
	stamp    int64
	requests []wire.Asking     // as last sent
	outdated []circle.DeviceID // likewise

	tickets []wire.Token // the relay's lock guards these
}

// tell sends what the device may know of a log, and reports whether it is a member.
func (s *session) tell(log *circle.Log) bool {
	m := &wire.Log{Records: log.Tell(s.device, s.heads), Member: log.Live(s.device)}
	if m.Member {
		s.heads = log.Heads()
	} else {
		s.heads = slices.DeleteFunc(slices.Clone(s.heads), func(id circle.RecordID) bool { return !log.Has(id) })
	}
	m.Heads = s.heads
	s.conn.Send(m)
	s.compare(log)
	return m.Member
}

// report notes the heads that the device says it has.
func (s *session) report(log *circle.Log, heads []circle.RecordID) {
	for _, id := range heads {
		if log.Has(id) && !slices.Contains(s.heads, id) {
			s.heads = append(s.heads, id)
		}
	}
	s.reported = heads
	s.compare(log)
}

func (s *session) compare(log *circle.Log) {
	if slices.Equal(s.reported, log.Heads()) {
		s.differs = time.Time{}
	} else if s.differs.IsZero() {
		s.differs = time.Now()
	}
}

func (s *session) welcome(d *dossier.Dossier) {
	m := &wire.Welcome{}
	for _, eviction := range d.Evictions {
		if c := d.Confirmation(eviction, s.device); c.Stage != 0 {
			m.Confirmed = append(m.Confirmed, c)
		}
	}
	s.tellOutdated(d) // First, since the device sends files once it is welcome.
	s.conn.Send(m)
	s.tellRequests(d)
}

func (s *session) contact() dossier.Contact {
	return dossier.Contact{Device: s.device, Time: s.heard.Load()}
}

func (s *session) introduction() wire.Introduction {
	return wire.Introduction{Device: s.device, Stamp: s.stamp, Addrs: s.addrs}
}

// reachable returns the announced addresses that are well formed, and the
// first one's port at the address that the hub sees.
func reachable(announced []string, seen net.Addr) (addrs []string) {
	for _, addr := range announced {
		if _, _, err := net.SplitHostPort(addr); err == nil && len(addr) <= wire.MaxAddr && len(addrs) < wire.MaxAddrs {
			addrs = append(addrs, addr)
		}
	}
	if from, err := netip.ParseAddrPort(seen.String()); err == nil && addrs != nil {
		_, port, _ := net.SplitHostPort(addrs[0])
		if public := net.JoinHostPort(from.Addr().Unmap().String(), port); !slices.Contains(addrs, public) {
			addrs = append(addrs, public)
		}
	}
	return addrs
}

func (s *server) serveDevice(ctx context.Context, c *wire.Conn, device circle.DeviceID, hello *wire.Attach) *wire.Refusal {
	if refusal := s.unlisted(); refusal != nil {
		return refusal
	}
	s.giveWay(ctx, c, hello.Circle)
	defer s.devices.Add(-1)
	full := s.devices.Add(1) > int64(s.limits.Devices) || s.outOfFiles() || s.stalled() && s.peers.connected() > 0
	d := &session{conn: c, device: device, heads: hello.Heads, addrs: reachable(hello.Addrs, c.RemoteAddr())}
	return s.serveSession(ctx, d, hello.Circle, full)
}

func (s *server) serveSession(ctx context.Context, d *session, id circle.ID, full bool) *wire.Refusal {
	c, device := d.conn, d.device
	c.ReadLimit = deviceFrame
	d.room = s.store.open(id)
	defer s.store.release(d.room)
	if full {
		return s.turnAway(ctx, d)
	}
	verdict := s.peers.check(ctx, d.room)
	if verdict == tooSoon {
		_ = s.turnAway(ctx, d) // The other keepers may be frozen, and not busy.
		return errRefilling
	}
	if refusal := s.admit(ctx, d, verdict); refusal != nil {
		return refusal
	}
	// A message is a contact, and so is a member's hanging up. The hub's own wait is none, and nor
	// is what answers a removal, which may be the kernel of a device that has died.
	d.heard.Store(d.room.contactNow(device).Time)
	defer func() { d.room.touch(d.contact()) }()
	defer d.room.leave(d)
	defer s.relay.closeInvites(d)
	if !d.watching {
		d.room.endWatchOn(c)
		s.greet(ctx, d, verdict)
	}

	c.Patience = devicePatience
	allowance := rate.NewLimiter(messagesPerSecond, messageBurst)
	for read, current := time.Now(), time.Now(); ; {
		// A device that only changes hubs is no news to the disk of every hub.
		if time.Since(time.Unix(d.room.dossier().LastContact(device), 0)).Abs() > contactEvery {
			d.room.touch(d.contact())
		}
		call, m, err := c.Read()
		// A session ends with the first message that is read after its removal, which shows that the device was there to hear.
		last := !d.seated.Load()
		// After a long wait for the disk, the hub cannot tell when what it reads was sent.
		if time.Since(read) > 2*devicePatience {
			current = time.Now().Add(wire.BeatEvery)
		}
		if read = time.Now(); !read.Before(current) && (err == nil || !last && !errors.Is(err, os.ErrDeadlineExceeded)) {
			d.heard.Store(d.room.contactNow(device).Time)
		}
		if err != nil || allowance.Wait(ctx) != nil {
			return nil
		}
		if hello, ok := m.(*wire.Attach); ok && d.watching && hello.Circle == id {
			return s.promote(ctx, d, hello)
		}
		if refusal := cmp.Or(s.handle(ctx, d, call, m), s.barred(d)); refusal != nil {
			return refusal
		}
		if last {
			return errNotMember
		} else if !d.seated.Load() && d.showsRemoval(m) {
			d.heard.Add(1) // as contactNow does
			return errNotMember
		} else if d.watching && s.crowded() {
			return errFull
		}
	}
}

// showsRemoval reports whether a message of a device that has lost its seat has each removal of it already.
func (s *session) showsRemoval(m wire.Message) bool {
	offer, ok := m.(*wire.Log)
	return ok && !slices.Contains(s.room.dossier().Log.RemovedSince(offer.Heads), s.device)
}

// greet tells a device that has just been seated whether its log has been checked, and the policy.
func (s *server) greet(ctx context.Context, d *session, verdict verdict) {
	if verdict != sure {
		s.metrics.unsure.Add(1)
	}
	switch {
	case d.conn.Version1():
	case verdict == sure:
		d.conn.Send(&wire.Checked{})
	default:
		d.unsure.Store(true)
		pace.Poke(s.peers.doubts)
	}
	s.shares.advise(ctx, d)
}

// turnAway refuses a device that the hub has no place for. If either may have an eviction
// that the other lacks, they exchange their logs first. Otherwise the refusal comes at
// once, which is what sends the device on to its next hub.
func (s *server) turnAway(ctx context.Context, d *session) *wire.Refusal {
	log := d.room.dossier().Log
	_, known := log.Device(d.device)
	ahead := log.Live(d.device) && !wire.Have{Heads: d.heads}.Within(log)
	if !ahead && (!known || log.Revocations(d.heads) == nil) {
		return errFull
	}
	d.tell(log) // It has no seat, so needs no lock.
	if offer, err := s.awaitLog(d); err == nil {
		_ = s.handle(ctx, d, 0, offer) // A log is never refused.
	}
	if !d.room.dossier().Log.Live(d.device) {
		return errNotMember
	}
	return errFull
}

// admit seats a device. One that is no member in the hub's log gets a single
// chance to show records that make it one.
func (s *server) admit(ctx context.Context, d *session, verdict verdict) *wire.Refusal {
	if refusal := s.barred(d); refusal != nil {
		_ = s.turnAway(ctx, d) // It may have left, as it was told to.
		return refusal
	}
	if _, known := d.room.dossier().Log.Device(d.device); !known && len(d.heads) == 0 && s.stranger(verdict) == errUnchecked {
		return errUnchecked // It has no log to show. Only a refusal that comes at once sends it to its next hub.
	}
	if d.room.enter(d) {
		return nil
	}
	offer, err := s.awaitLog(d)
	if err != nil {
		return wire.Refuse(wire.Unreachable, "the device did not send its log")
	}
	if refusal := s.found(d, offer.Records, verdict); refusal != nil {
		return refusal
	}
	refusal := s.handle(ctx, d, 0, offer)
	d.room.touch(d.room.contactNow(d.device))
	if refusal = cmp.Or(refusal, s.barred(d)); refusal != nil && refusal.Order != nil {
		refusal.Code = wire.Full // A denial would keep it from hearing of its eviction for a minute.
	}
	if refusal != nil || d.room.enter(d) {
		return refusal
	}
	// A device whose void join never spread can learn that in no other way.
	if proof := d.room.dossier().Log.Rebut(d.device, offer.Heads, offer.Records); proof != nil {
		d.conn.Send(&wire.Log{Heads: offer.Heads, Records: proof})
	} else if _, known := d.room.dossier().Log.Device(d.device); !known {
		return s.stranger(verdict)
	}
	return errNotMember
}

// stranger refuses a device of which the hub has no record. It denies none while another keeper may have one, so that the device tries that.
func (s *server) stranger(verdict verdict) *wire.Refusal {
	if verdict != sure && s.personal == nil {
		return errUnchecked
	}
	return errNotMember
}

// awaitLog reads a device's Log. A hub list and a heartbeat may come first.
func (s *server) awaitLog(d *session) (*wire.Log, error) {
	// A stranger must not keep a device's place by sending a byte now and then.
	defer time.AfterFunc(strangerTime, d.conn.Close).Stop()
	for range 3 {
		_, m, err := d.conn.Read()
		switch m := m.(type) {
		case *wire.Hubs:
			s.learnFromCaller(m.List)
		case *wire.Ping:
			d.conn.Write(0, m)
		default:
			return wire.As[wire.Log](m, err)
		}
	}
	return nil, wire.ErrUnexpected
}

// found takes the log of a circle that is new to the hub, if it may have a room.
// After a blackout its devices all bring it at once, and one check is enough.
func (s *server) found(d *session, records [][]byte, verdict verdict) *wire.Refusal {
	d.room.founding.Lock()
	defer d.room.founding.Unlock()
	if d.room.dossier().Log.Len() > 0 {
		return nil
	}
	first, refusal := s.checkFounding(d, records, verdict)
	if refusal != nil {
		return refusal
	}
	if log, _ := first.Log.HearAtHub(d.device, records, s.mayRevive); log.Live(d.device) { // The offer is heard again, errors and all.
		d.room.found(d.device, log)
	}
	return nil
}

// checkFounding returns a dossier with the first record of a new circle, if that may have a room.
func (s *server) checkFounding(d *session, records [][]byte, verdict verdict) (*dossier.Dossier, *wire.Refusal) {
	first, _, err := dossier.New(d.room.id).Merge(s.store.root, dossier.Update{Records: records[:min(len(records), 1)]})
	switch {
	case errors.Is(err, dossier.ErrForeign):
		return nil, wire.Refuse(wire.Denied, err.Error())
	case first.Log.Len() == 0:
		return nil, s.stranger(verdict)
	case len(s.store.users.circlesOf(first.User())) >= s.limits.CirclesPerUser:
		s.log.Warn("a user has too many circles", "user", first.User(), "device", d.device.String())
		return nil, wire.Refuse(wire.Denied, fmt.Sprintf("the user has %d circles already: ask an admin", s.limits.CirclesPerUser))
	}
	if e, _ := s.shares.get(share.HomeOf(d.room.id, d.device)); s.shares.unclaimed(e) {
		return first, nil // The enrolment was good when the piece came, and the home's files now depend on it.
	}
	return first, s.checkEnrolment(d, first.Log, verdict)
}

func (s *server) handle(ctx context.Context, d *session, call uint64, m wire.Message) *wire.Refusal {
	var err error
	switch m := m.(type) {
	case *wire.Ping:
		if d.conn.Version1() {
			d.conn.Write(0, m)
		}
	case *wire.Ask:
		s.vouch(ctx, d, call, m)
	case *wire.Log:
		if err = d.room.hear(d, m.Heads, dossier.Update{Records: m.Records}); len(m.Records) > 0 && s.peers.keepPromises(ctx) != nil {
			return nil // The hub is stopping.
		}
		if s.store.holds(ctx, d.room, m.Heads) && s.unlisted() == nil { // Nobody copies from a removed hub.
			d.conn.Write(0, &wire.Stored{Heads: m.Heads})
		}
	case *wire.Confirm:
		own := slices.DeleteFunc(m.Confirmations, func(c dossier.Confirmation) bool { return c.Device != d.device })
		err = d.room.hear(d, nil, dossier.Update{Confirmations: own})
	case *wire.Request:
		d.conn.Write(call, answer(&wire.Done{}, s.request(ctx, d, m.Draft)))
	case *wire.Report:
		m.Condition.Ignored, m.Condition.Deposited, m.Condition.Risk = m.Ignored, m.Deposited, m.Risk
		if d.noteCondition(&m.Condition, dossier.Serial(m.Serial)); call != 0 {
			d.conn.Write(call, &wire.Done{})
		}
	case *wire.AskArrivals:
		d.conn.Write(call, &wire.Arrivals{Joins: d.room.dossier().Arrivals()})
	case *wire.Guarded:
		if !d.guarded.Swap(true) {
			s.peers.running.Go(func() { s.shares.advise(ctx, d) })
		}
	case *wire.Announce:
		d.room.announce(d, reachable(m.Addrs, d.conn.RemoteAddr()))
	case *wire.Hubs:
		s.learnFromCaller(m.List)
	case *wire.Invite:
		s.relay.openInvite(d, m)
	default:
		return wire.Refuse(wire.Denied, wire.ErrUnexpected.Error())
	}
	if err != nil {
		s.metrics.rejected.Add(1)
		s.log.Warn("left out part of what a device sent", "circle", d.room.id.String(), "device", d.device.String(), "err", err)
	}
	return nil
}

// vouch answers on a goroutine of its own, so that a slow keeper holds up none
// of the device's records.
func (s *server) vouch(ctx context.Context, d *session, call uint64, ask *wire.Ask) {
	if d.asking.Load() >= circle.MaxMembers {
		d.conn.Write(call, wire.Refuse(wire.Full, "this device has asked for too many vouchers at once"))
		return
	}
	d.asking.Add(1)
	s.peers.running.Go(func() {
		defer d.asking.Add(-1)
		r := s.store.open(d.room.id)
		defer s.store.release(r)
		if s.peers.check(ctx, r) == sure {
			d.conn.Write(call, wire.Vouch(s.key, r.dossier().Log, ask))
		} else {
			d.conn.Write(call, errUnsure)
		}
	})
}

func (s *server) request(ctx context.Context, d *session, draft []byte) error {
	if err := d.room.hear(d, nil, dossier.Update{Requests: [][]byte{draft}}); err != nil {
		return err
	}
	if err := d.room.dossier().CheckHeld(draft); err != nil {
		return err
	}
	return s.store.wal.Wait(ctx)
}

// answer returns m, or a refusal if there is an error. A hub that is failing or stopping denies
// nothing, since an admin takes a denial to mean that no hub will ever do it.
func answer(m wire.Message, err error) wire.Message {
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok {
		return refusal
	} else if errors.Is(err, context.Canceled) {
		return wire.Refuse(wire.Full, "the hub is stopping")
	} else if err != nil {
		return wire.Refuse(wire.Denied, err.Error())
	}
	return m
}
