package player

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// headStart is how long before it is due an operation makes its bytes.
const headStart = 20 * time.Millisecond

// runOps starts each of the device's operations when it is due. One waits only
// for the device's join, and for earlier ones on its paths.
func (l *life) runOps() {
	born, kills := l.born(), l.circle.Stops(plan.Kill, l.slot)
	// However late this life is killed, it leaves the next one's operations alone.
	reborn := func(op plan.Op) bool {
		return slices.ContainsFunc(kills, func(f plan.Fault) bool { return born < f.To && f.To <= op.Due })
	}
	ops := slices.Clone(slices.DeleteFunc(l.circle.Ops(), func(op plan.Op) bool { return op.Slot != l.slot || op.Due < born || reborn(op) }))
	last := map[int]chan struct{}{}
	for _, op := range ops {
		if !l.clock.Until(l.ctx, op.Due-headStart) {
			return
		}
		done := make(chan struct{})
		earlier := last[op.Path]
		last[op.Path] = done
		if op.Verb == plan.Rename {
			last[op.To] = done
		}
		l.work(func() {
			defer close(done)
			l.runOp(op, earlier)
		})
	}
}

func (l *life) runOp(op plan.Op, earlier <-chan struct{}) {
	change := change{Op: op, data: l.circle.Bytes(op.N, op.Bytes)}
	change.sum = record.Sum(change.data)
	l.clock.Until(l.ctx, l.circle.Awake(l.slot, op.Due))
	outcome := record.Event{Kind: record.Done, Op: op.N, Late: l.clock.Now() - op.Due}
	if earlier != nil {
		<-earlier
	}
	for _, rejoin := range l.rejoins {
		if rejoin.at <= op.Due {
			<-rejoin.over
		}
	}
	r, err := l.device(l.ctx)
	if err == nil {
		err = l.operateAsMember(r, change, &outcome)
	}
	for errors.Is(err, errChanged) {
		if change.Verb == plan.Create {
			change.Verb = plan.Overwrite
		}
		err = l.operate(r, change, &outcome)
	}
	if err != nil {
		outcome.Err, outcome.CatchingUp = err.Error(), errors.Is(err, replica.ErrCatchingUp)
		outcome.NotHere = errors.Is(err, replica.ErrNotHere) || errors.Is(err, syscall.EHOSTDOWN)
	}
	l.record(outcome)
}

// operateAsMember is operate, repeated once if the device refused it for want of the membership log.
// One that has lost its disk takes no save until a hub or a member has shown that it belongs.
func (l *life) operateAsMember(r *running, c change, outcome *record.Event) error {
	listed := func() bool { _, known := r.Log().Device(r.ID()); return known }
	wasListed := listed()
	err := l.operate(r, c, outcome)
	if wasListed || !errors.Is(err, replica.ErrCatchingUp) {
		return err
	}
	for changed := r.Replica().Changed(replica.Membership); !listed(); changed = r.Replica().Changed(replica.Membership) {
		select {
		case <-changed:
		case <-l.ctx.Done():
			return err
		}
	}
	return l.operate(r, c, outcome)
}

// change is an operation with the bytes that it writes.
type change struct {
	plan.Op
	data   []byte
	sum    record.Hash
	offset int // of an append or a patch
}

// A client does file operations in one of the ways that programs can.
type client interface {
	// open reads a whole file.
	open(ctx context.Context, path string) (openFile, []byte, error)
	// create is open for a path that is known to be new.
	create(path string) openFile
}

// An openFile is the version that a client has read. A save replaces just that.
type openFile interface {
	save(ctx context.Context, c change) (files.Result, error)
	close()
}

var (
	errKilled = errors.New("the device was killed")
	// errChanged means that the operation had no effect, and should start again.
	errChanged = errors.New("another device's change arrived between the read and the save")
)

func (l *life) operate(r *running, c change, outcome *record.Event) error {
	file, old, base, err := l.open(r, c)
	if err != nil {
		return err
	}
	defer file.close()
	began := record.Event{Kind: record.Began, Op: c.N, Base: base}
	if outcome.Miss = old == nil && c.Bytes == 0; outcome.Miss || c.Verb == plan.Read {
		return nil
	}
	began.Content, began.Size = c.apply(old, began.Base)
	if !l.record(began) {
		return errKilled
	}
	if l.circle.Evicts() {
		defer l.tap.keepKeys()()
	}
	result, err := file.save(l.ctx, c)
	if errors.Is(err, fs.ErrNotExist) && c.Bytes == 0 {
		outcome.Miss = true // another device's change came first
		return nil
	} else if err != nil {
		return err
	}
	l.unsynced.Add(1)
	l.tasks.Go(func() { l.awaitSynced(r, c.N, result) })
	outcome.Version = record.Short(subject(result).ID)
	if len(l.circle.Stops(plan.Kill, l.slot)) > 0 {
		l.tasks.Go(func() { l.awaitLevel(r, c.N, result, replica.Saved, record.Saved) })
	}
	if l.Workload.HasDays() {
		l.tasks.Go(func() { l.awaitLevel(r, c.N, result, replica.Deposited, record.Deposited) })
	}
	if c.Bytes > 0 && l.circle.Evicts() {
		return l.recordKeys(r, c.N, subject(result))
	}
	return nil
}

func (l *life) client(r *running) client {
	if r.mount != nil {
		return mounted{l, r}
	}
	return direct{r.Files()}
}

// open returns the file with its bytes and their sum, or no bytes if the device lacks it.
func (l *life) open(r *running, c change) (openFile, []byte, record.Hash, error) {
	cl := l.client(r)
	if c.Verb == plan.Create {
		return cl.create(plan.Path(c.Path)), nil, 0, nil
	}
	read := record.Event{Kind: record.Read, Op: c.N, Since: l.clock.Now()}
	file, old, err := cl.open(l.ctx, plan.Path(c.Path))
	switch {
	case errors.Is(err, replica.ErrCatchingUp):
		return cl.create(plan.Path(c.Path)), nil, 0, nil
	case errors.Is(err, fs.ErrNotExist):
		file, read.Miss = cl.create(plan.Path(c.Path)), true
	case err != nil:
		return nil, nil, 0, err
	default:
		read.Content = record.Sum(old)
	}
	l.record(read)
	return file, old, read.Content, nil
}

// apply fits the change to the old content, and names the content that results.
func (c *change) apply(old []byte, base record.Hash) (content record.Hash, size int) {
	switch {
	case c.Verb == plan.Delete:
		return 0, 0
	case c.Verb == plan.Rename:
		return base, len(old)
	case old == nil || c.Verb == plan.Overwrite:
		c.Verb = plan.Overwrite
		return c.sum, len(c.data)
	case c.Verb == plan.Append:
		c.offset = len(old)
		old = append(old, c.data...)
	default:
		c.data = c.data[:min(len(c.data), len(old))]
		c.offset = int(c.Offset * float64(len(old)-len(c.data)+1))
		copy(old[c.offset:], c.data)
	}
	return record.Sum(old), len(old)
}

func (l *life) awaitLevel(r *running, op int, result files.Result, level replica.Level, kind record.Kind) {
	if _, err := r.Files().Wait(l.ctx, result, level, 0); err == nil {
		l.record(record.Event{Kind: kind, Op: op})
	}
}

func (l *life) awaitSynced(r *running, op int, result files.Result) {
	defer l.unsynced.Add(-1)
	holders, err := r.Files().Wait(l.ctx, result, replica.Synced, 0)
	if err != nil {
		return // the record shows it as never synced
	}
	e := record.Event{Kind: record.Synced, At: l.clock.Now(), Op: op}
	for _, id := range holders {
		e.Holders = append(e.Holders, l.slotOf(r.Log(), id))
	}
	l.record(e)
}

func (l *life) slotOf(log *circle.Log, id circle.DeviceID) int {
	d, _ := log.Device(id)
	return l.circle.Slot(d.Name)
}
