package bench

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/test/wan"
)

// A depot is timed from a city in its region, and from across an ocean.
const nearTrip, farTrip = 30 * time.Millisecond, 150 * time.Millisecond

// inRegions returns a part of a row that has a network of its own.
func inRegions(rtt time.Duration, part func(*regions) error) func(*session) error {
	return func(s *session) error {
		r, err := s.newRegions(rtt)
		if err != nil {
			return err
		}
		return part(r)
	}
}

func nearAndFar(part func(*regions) error) func(*session) error {
	return func(s *session) error { return s.sideBySide(inRegions(nearTrip, part), inRegions(farTrip, part)) }
}

// deposits times saves after a second's quiet, with the other device off. A size gets no more after 20 s.
func (r *regions) deposits() error {
	if err := inOrder(func() error { return r.laptop.up() }, func() error { return r.pause(3 * time.Second) }); err != nil {
		return err
	}
	var all tree
	for _, kind := range []struct{ size, count int }{{66_000, 11}, {1_000_000, 11}, {r.scaled(20_000_000), 3}} {
		var w waits
		cpu := r.hubs[0].cpu()
		for began := time.Now(); len(w) < kind.count && time.Since(began) < 20*time.Second; {
			all = append(all, r.newFile(fmt.Sprint("saves/", len(all)), kind.size))
			took, err := r.inTurn(all[len(all)-1:], time.Second, r.laptop.timedDeposit)
			if err != nil {
				return err
			}
			w = append(w, took[0]...)
		}
		name, floor := fmt.Sprintf("%v, %.0f kB", r.link.RTT, kilobytes(int64(kind.size))), millis(r.link.Floor(kind.size))
		r.record(name+", median", "ms", w.percentile(50)).beside(0, floor).timesFloor(1.3)
		r.record(name+", worst", "ms", w.percentile(100)).beside(0, floor)
		r.record(name+", the hub's CPU", "ms", millis(r.hubs[0].cpu()-cpu)/float64(len(w)))
	}
	return r.collects(all)
}

// An arrival is how long a device took to its newest file, and to all that waited.
type arrival struct{ newest, all waits }

// sittingsDown times a device that wakes or starts with small files waiting. Its round trips
// are the slope between the two paths, which leaves out the bytes and the start of a process.
func sittingsDown(s *session) error {
	kinds := []struct {
		how   string
		files int
	}{{"waking", 10}, {"waking", 1000}, {"starting", 10}, {"starting", 1000}}
	near, far := make([]arrival, len(kinds)), make([]arrival, len(kinds))
	part := func(times []arrival) func(*regions) error {
		return func(r *regions) error {
			err := r.desktop.up()
			for i := 0; i < 3*len(kinds) && err == nil; i++ {
				kind := kinds[i%len(kinds)]
				err = r.sitDown(r.smallTree(fmt.Sprint("t", i), kind.files), kind.how == "starting", &times[i%len(kinds)])
			}
			return err
		}
	}
	if err := s.sideBySide(inRegions(nearTrip, part(near)), inRegions(farTrip, part(far))); err != nil {
		return err
	}
	for i, kind := range kinds {
		record := func(what string, near, far waits, size int, trips float64) {
			name, sending := fmt.Sprintf("%s, %d files, to %s", kind.how, kind.files, what), officeLink.Transfer(size)
			s.record(fmt.Sprint(name, ", ", nearTrip), "ms", near.percentile(50)).beside(0, millis(2*nearTrip+sending))
			s.record(fmt.Sprint(name, ", ", farTrip), "ms", far.percentile(50)).beside(0, millis(2*farTrip+sending))
			s.record(name, "trips", (far.percentile(50)-near.percentile(50))/millis(farTrip-nearTrip)).beside(0, 2).atMost(trips)
		}
		record("the newest", near[i].newest, far[i].newest, smallSize, 3)
		record("all", near[i].all, far[i].all, s.scaled(kind.files)*smallSize, 4)
	}
	return nil
}

// sitDown has the laptop deposit a tree while the desktop is away, and times the desktop's return.
func (r *regions) sitDown(t tree, starts bool, times *arrival) error {
	d, newest := r.desktop, t[len(t)-1]
	leave, comeBack := func() error { return r.shutLid(d) }, func() error { return r.openLid(d) }
	if starts {
		leave, comeBack = d.down, func() error { return d.up() }
	}
	before, err := d.status()
	if err := errors.Join(err, inOrder(
		func() error { return r.pause(2 * time.Second) }, leave, func() error { return r.laptop.up() },
		func() error { return r.laptop.load(t[:len(t)-1], "deposited") }, func() error { return r.laptop.save(newest, "deposited") },
		r.laptop.down, func() error { return r.pause(2 * time.Second) },
	)); err != nil {
		return err
	}
	began := time.Now()
	if err := inOrder(comeBack, func() error {
		return r.until(2*time.Millisecond, func() (bool, error) { return d.has(newest) == nil, d.alive() })
	}); err != nil {
		return err
	}
	times.newest = append(times.newest, time.Since(began))
	err = d.awaitFiles(before.Files + len(t))
	times.all = append(times.all, time.Since(began))
	r.cut.Store(d.site.ip, true) // so that the check fetches nothing
	defer r.cut.Delete(d.site.ip)
	return errors.Join(err, t.each(d.has))
}

// shortWakings measures how much of a large file gets through in wakings of 3 s, which end with no warning.
func shortWakings(s *session) error {
	part := func(killed bool) func(*session) error {
		return inRegions(farTrip, func(r *regions) error { return r.moveInWakings(killed) })
	}
	return s.sideBySide(part(false), part(true))
}

func (r *regions) moveInWakings(killed bool) error {
	const wakings, awake = 4, 3 * time.Second
	film := r.newFile("film", r.scaled(160_000_000))
	share := func(way string, d, keeper *device) error {
		sleep, wake, how := func() error { return r.shutLid(d) }, func() error { return r.openLid(d) }, "lid shut"
		if killed {
			sleep, wake, how = func() error { d.stop(syscall.SIGKILL); return nil }, func() error { r.cut.Delete(d.site.ip); return d.up() }, "killed"
		}
		before, err := keeper.stored(), sleep()
		for i := 0; i < wakings && err == nil; i++ {
			end := time.Now().Add(awake)
			err = inOrder(wake, func() error { return r.pause(time.Until(end)) }, sleep, func() error { return r.pause(time.Second) })
		}
		r.record(fmt.Sprintf("%s, %s, share of the link", how, way), "%", share(r.link, keeper.stored()-before, wakings*awake)).atLeast(70)
		defer r.reshape(r.link)
		r.reshape(wan.Shape{})
		return errors.Join(err, inOrder(wake, func() error { return d.has(film) }, func() error { return d.sync("deposited") }, d.down))
	}
	// Each device has been on this network before.
	visit := func(d *device) error {
		err := inOrder(func() error { return d.up() }, func() error { return r.pause(3 * time.Second) })
		r.cut.Store(d.site.ip, true)
		return err
	}
	return inOrder(
		func() error { return visit(r.desktop) }, func() error { return visit(r.laptop) }, func() error { return r.laptop.save(film, "saved") },
		func() error { return share("up", r.laptop, r.hubs[0]) }, func() error { return share("down", r.desktop, r.desktop) },
	)
}

// lostHubs takes a device's hub away, while the device is idle and while it saves.
func lostHubs(s *session) error {
	var parts []func(*session) error
	for _, rtt := range []time.Duration{nearTrip, farTrip} {
		for _, killed := range []bool{true, false} {
			parts = append(parts, inRegions(rtt, func(r *regions) error { return r.loseHub(killed) }))
		}
	}
	return s.sideBySide(parts...)
}

func (r *regions) loseHub(killed bool) error {
	hub, name := r.hubs[0], fmt.Sprint(r.link.RTT, ", cut off")
	fail, mend := func() { r.cut.Store(hub.site.ip, true) }, func() error { r.cut.Delete(hub.site.ip); return nil }
	if killed {
		fail, mend, name = func() { hub.stop(syscall.SIGKILL) }, func() error { return r.startHub(hub) }, fmt.Sprint(r.link.RTT, ", killed")
	}
	attaches := func() int {
		log, _ := os.ReadFile(r.laptop.log) // If it cannot be read, the row runs out of time.
		return bytes.Count(log, []byte("connected to a hub"))
	}
	var all tree
	for _, saves := range []int{0, 40} {
		if err := inOrder(func() error { return r.laptop.up() }, func() error { return r.pause(8 * time.Second) }); err != nil {
			return err
		}
		var running errgroup.Group
		var moved time.Duration
		before, w := attaches(), make(waits, saves)
		fail()
		running.Go(func() (err error) {
			moved, err = timed(func() error {
				return r.until(5*time.Millisecond, func() (bool, error) { return attaches() > before, r.laptop.alive() })
			})
			return err
		})
		for i := range w { // Each starts whether or not the last has finished.
			f := r.newFile(fmt.Sprint("saves/", i), smallSize)
			all = append(all, f)
			running.Go(func() (err error) { w[i], err = r.laptop.timedDeposit(f); return err })
			time.Sleep(200 * time.Millisecond)
		}
		if err := running.Wait(); err != nil {
			return err
		} else if saves > 0 {
			floor := millis(r.link.Floor(smallSize) + hubDetours[1])
			r.record(name+", saving, until another hub", "ms", millis(moved)).atMost(1000)
			r.record(name+", save, median", "ms", w.percentile(50)).beside(0, floor)
			r.record(name+", save, worst", "ms", w.percentile(100)).beside(0, floor).timesFloor(2)
			break
		}
		r.record(name+", idle, until another hub", "ms", millis(moved)).atMost(1000)
		if err := inOrder(r.laptop.down, mend, func() error { return r.pause(10 * time.Second) }); err != nil {
			return err
		}
	}
	return r.collects(all)
}
