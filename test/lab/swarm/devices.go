package swarm

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// stolen is the device that a circle loses. It is never online.
const stolen = "stolen"

func user(circle int) string { return fmt.Sprintf("user%06d@example.com", circle) }

// due returns when a circle's eviction is made. The first circles are the
// sweep's, and the last are those that are away in the blackout.
func (r *Run) due(circle int) (at time.Time, evicted, away bool) {
	if i := r.Circles - 1 - circle; i < r.away() {
		return r.between(awayAt+1, killAt-3, i, r.away()), true, true
	}
	return r.between(sweepFrom, sweepTo, circle, r.Evictions), circle < r.Evictions, false
}

// between returns the time of one of n events that are spread over some steps.
func (r *Run) between(from, to, i, n int) time.Time {
	return r.at(from).Add(r.at(to).Sub(r.at(from)) * time.Duration(i) / time.Duration(max(n, 1)))
}

func (r *Run) playAdmin(ctx context.Context) error {
	a, err := admin.Open(r.admin())
	if err != nil {
		return err
	}
	defer a.Close()
	until(ctx, r.at(idleFrom))
	a.Fleet.Health(ctx) // As an open console would have, it connects.
	var f figures
	var evictions sync.WaitGroup
	for circle := range r.Circles {
		if due, evicted, _ := r.due(circle); evicted {
			evictions.Go(func() {
				until(ctx, due)
				r.awaitMark(ctx, evictable(circle))
				// Only the hubs' faults explain a refusal.
				accepted := evict(ctx, a, circle)
				for !accepted && r.Patient && time.Now().After(r.at(pauseAt)) && time.Now().Before(r.end()) && pace.Sleep(ctx, time.Second) {
					accepted = evict(ctx, a, circle)
				}
				f.wait("eviction to accepted, ms", due, time.Now(), accepted)
			})
		}
	}
	evictions.Wait()
	r.setMark(evictionsEnded)
	until(ctx, r.end())
	return f.write(r.Out, "admin")
}

func evict(ctx context.Context, a *admin.Admin, circle int) (accepted bool) {
	e, err := a.Evictor.Evict(ctx, user(circle), stolen)
	if err != nil {
		slog.Warn("an eviction failed", "user", user(circle), "err", err)
	}
	return err == nil && e.State != admin.Pending
}

// A member is a device that is online, and the times at which hubs welcomed it.
type member struct {
	*hubtest.Device
	mu       sync.Mutex
	welcomes []welcome
}

type welcome struct {
	at  time.Time
	hub string
}

// around returns the last welcome before a time, and the first after it.
func (m *member) around(t time.Time) (before, after welcome) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, w := range m.welcomes {
		if w.at.After(t) {
			return before, w
		}
		before = w
	}
	return before, welcome{}
}

// found makes a circle of four or five devices, of which 3.15 are online on average.
func found(enrolment []byte, circle int) (online []*member, lost *hubtest.Device, err error) {
	founder, err := hubtest.Found("d0", enrolment)
	if err != nil {
		return nil, nil, err
	}
	devices := []*hubtest.Device{founder}
	for _, name := range []string{stolen, "d2", "d3", "d4"}[:3+circle%2] {
		d, err := founder.Admit(name)
		if err != nil {
			return nil, nil, err
		}
		devices = append(devices, d)
	}
	for i, d := range devices {
		if d.ShareLog(founder); i != 1 && (i < 4 || circle%20 < 6) {
			m := &member{Device: d}
			d.Welcomed = func() {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.welcomes = append(m.welcomes, welcome{time.Now(), d.Status().Hub})
			}
			online = append(online, m)
		}
	}
	return online, devices[1], nil
}

// enrol returns the enrolments of some circles, made as from a staff list.
func (r *Run) enrol(circles []int) (files [][]byte, err error) {
	a, err := admin.Open(r.admin())
	if err != nil {
		return nil, err
	}
	defer a.Close()
	for batch := range slices.Chunk(circles, admin.UsersInNotice) {
		var users []string
		for _, circle := range batch {
			users = append(users, user(circle))
		}
		more, err := a.Staff.EnrolEach(users, admin.DefaultLifetime)
		if files = append(files, more...); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// announce tells the hubs of this machine's enrolments, as the devices begin to connect.
func (r *Run) announce(ctx context.Context) error {
	until(ctx, r.at(-10).Add(-r.Ramp))
	a, err := admin.Open(r.admin())
	if err != nil {
		return err
	}
	for a.Operator.Announce(ctx) != nil && time.Now().Before(r.at(-10)) {
		pace.Sleep(ctx, time.Second)
	}
	return a.Close()
}

// Devices plays the circles of one process.
func (r *Run) Devices(ctx context.Context, process int) error {
	var own []int
	for circle := process; circle < r.Circles; circle += r.processes() {
		own = append(own, circle)
	}
	for hub := range r.Hubs {
		r.awaitMark(ctx, hubUp(hub))
	}
	enrolments, err := r.enrol(own)
	if err != nil {
		return err
	}
	var f figures
	var circles sync.WaitGroup
	for i, circle := range own {
		members, lost, err := found(enrolments[i], circle)
		if err != nil {
			return err
		}
		circles.Go(func() {
			returned := r.playCircle(ctx, circle, members, lost)
			r.judge(&f, circle, members, lost, returned)
		})
	}
	circles.Wait()
	return f.write(r.Out, fmt.Sprint("devices", process))
}

// playCircle returns when the blackout ended.
func (r *Run) playCircle(ctx context.Context, circle int, members []*member, lost *hubtest.Device) (returned time.Time) {
	start := func() {
		for _, m := range members {
			m.Start(ctx, link.TCP{})
		}
	}
	until(ctx, r.at(-10).Add(-r.Ramp*time.Duration(r.Circles-circle)/time.Duration(r.Circles)))
	start()
	unattached := func(m *member) bool {
		before, _ := m.around(time.Now())
		return before.hub == ""
	}
	for r.Patient && slices.ContainsFunc(members, unattached) && r.linger(ctx) {
	}
	_, evicted, away := r.due(circle)
	if away {
		until(ctx, r.at(awayAt))
		for _, m := range members {
			m.Stop()
		}
	}
	r.setMark(evictable(circle))
	returned = r.returnTime(ctx)
	if away {
		until(ctx, returned)
		start()
	}
	behind := func(m *member) bool {
		_, back := m.around(returned)
		return back.hub == "" || evicted && m.Log().Live(lost.ID)
	}
	if !r.Patient {
		until(ctx, r.end())
	}
	for slices.ContainsFunc(members, behind) && r.linger(ctx) {
	}
	return returned
}

func (r *Run) judge(f *figures, circle int, members []*member, lost *hubtest.Device, returned time.Time) {
	var seen time.Time
	due, evicted, away := r.due(circle)
	for _, m := range members {
		before, _ := m.around(r.Start)
		f.wait("connected at the start", r.Start, r.Start, before.hub != "")
		if before, after := m.around(r.at(pauseAt)); before.hub == r.hubAddr(0, 0) {
			f.add("moved by a pause, 0 or 100", map[bool]float64{true: 100}[after.hub != "" && after.at.Before(r.at(freezeAt))])
		}
		if before, after := m.around(r.at(freezeAt)); before.hub == r.hubAddr(1, 0) {
			f.wait("freeze to another hub, ms", r.at(freezeAt), after.at, after.hub != "")
		}
		_, back := m.around(returned)
		if !r.NoBlackout {
			f.wait("hubs' return to attached, ms", returned, back.at, back.hub != "")
		}
		if away {
			f.wait("attached to seen, after the blackout, ms", back.at, m.ChangedAt(), !m.Log().Live(lost.ID))
		}
		if m.ChangedAt().After(seen) {
			seen = m.ChangedAt()
		}
	}
	all := !slices.ContainsFunc(members, func(m *member) bool { return m.Log().Live(lost.ID) })
	if away {
		f.wait("hubs' return to seen, ms", returned, seen, all)
	} else if evicted {
		f.wait("eviction to seen, ms", due, seen, all)
	}
}
