// Package directory follows a company's directory of people. It suspends those whom the directory
// deactivates or deletes, and offboards them after a grace period, at a capped rate.
//
// The register says who is suspended, and this package's files say what the directory wants.
// Nobody is offboarded unless the two agree.
package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
)

// Options are the terms on which people are offboarded.
type Options struct {
	Grace   time.Duration
	PerHour int
	Log     *slog.Logger
	Now     func() time.Time // the calendar, which can delay an offboarding but never hasten one
	// Admitted returns an error while the server would refuse the directory's requests. The grace then stands still.
	Admitted func() error
}

// A Directory is safe for concurrent use. One process at a time has a home's.
type Directory struct {
	Options
	staff *admin.Staff
	lock  *flock.Flock

	mu      sync.Mutex
	people  *people
	atStart uint64 // the last change that the files had
	watch   *stopwatch
	queue   queue
	unheard map[int]bool // the places of those of whom the hubs have yet to hear
	renamed map[int]bool // and of those whose names the register may lack
	naming  *rate.Limiter

	tags    tags
	courier courier
	// Only the goroutine that offboards uses these.
	unjudged  []int // places, for judgeNames
	reviseAt  time.Duration
	complaint string
}

// Open reads the directory in an admin's home.
func Open(home string, staff *admin.Staff, o Options) (_ *Directory, err error) {
	dir := filepath.Join(home, "directory")
	if err := disk.MakePrivate(dir); err != nil {
		return nil, err
	} else if err := disk.Dir(home).SyncDir("."); err != nil {
		return nil, err
	}
	d := &Directory{Options: o, staff: staff, lock: flock.New(filepath.Join(dir, "lock")), unheard: map[int]bool{}, renamed: map[int]bool{}}
	if locked, err := d.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, errors.New("another `lockbox admin serve` of this home follows the directory")
	}
	if d.people, err = readPeople(disk.Dir(dir)); err == nil {
		d.watch, err = readStopwatch(disk.Dir(dir))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), d.lock.Close())
	}
	for p := range d.people.all {
		if d.renamed[p.place] = true; p.hasUnjudgedName() {
			d.unjudged = append(d.unjudged, p.place)
		}
		if twin := d.people.activeTwin(p); p.Active && twin != nil && twin.place < p.place {
			d.Log.Warn("two users have one externalId, and deactivating either does not suspend the other", "user", p.UserName, "other", twin.UserName)
		}
		for _, n := range p.Names {
			if d.watch.Ran = max(d.watch.Ran, n.Since); n.Pending != 0 {
				d.unheard[p.place] = true
			}
		}
	}
	d.courier.calm, d.courier.turn = rate.NewLimiter(rate.Every(calmEvery), calmBurst), make(chan struct{}, 1)
	d.naming = rate.NewLimiter(rate.Every(namingEvery), namingBurst)
	d.atStart = d.people.changes
	d.plan()
	return d, nil
}

// Run tells the hubs of changes, and offboards those who are due, until ctx ends. It then gives up the home.
func (d *Directory) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	every := func(pause time.Duration, job func()) {
		jobs.Go(func() {
			for job(); pace.Sleep(ctx, pause); {
				job()
			}
		})
	}
	every(tick, func() { d.ran() })
	every(deliverEvery, func() { _ = d.deliver(ctx) }) // It logs its own failures.
	every(min(max(d.Grace/10, 100*time.Millisecond), lookEvery), func() { d.look(ctx) })
	jobs.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.people.closed = true
	_ = d.watch.save() // Or the time since the last look is counted again.
	_ = d.lock.Close()
}

func (d *Directory) ran() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.watch.read()
}
