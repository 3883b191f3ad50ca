package files

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
)

// ErrStalled means that a wait ended because nothing was moving. The device goes
// on trying.
var ErrStalled = errors.New("timed out waiting for other devices")

// Wait returns once all of a change has reached level, with the devices that
// hold all of it. If idle is not zero, it gives up with ErrStalled after that
// long without progress (see replica.Gauge), but never before the change is on this disk. What is
// ignored is only waited for until it is saved, and has no holders.
func (f *Folder) Wait(ctx context.Context, res Result, level replica.Level, idle time.Duration) ([]circle.DeviceID, error) {
	return waitForAll(ctx, f.shared.r, res, level, idle)
}

func waitForAll(ctx context.Context, r *replica.Replica, res Result, level replica.Level, idle time.Duration) (holders []circle.DeviceID, err error) {
	first := true
	var taken error
	for _, receipt := range res.Receipts {
		if receipt.Ignored() {
			if _, err := receipt.private.Wait(ctx, receipt.Receipt, replica.Saved); err != nil {
				return nil, err
			}
			continue
		}
		these, err := waitFor(ctx, r, receipt.Receipt, level, idle)
		if errors.Is(err, replica.ErrTaken) {
			taken = err
			continue
		}
		if errors.Is(err, ErrStalled) {
			if _, err := waitForAll(ctx, r, res, replica.Saved, 0); err != nil {
				return nil, err
			}
		}
		if err != nil {
			return nil, err
		}
		if first {
			holders, first = slices.Clone(these), false
		}
		holders = slices.DeleteFunc(holders, func(id circle.DeviceID) bool { return !slices.Contains(these, id) })
	}
	return holders, taken
}

// Sync is Wait for the whole folder. It also fetches whatever online members
// have and this device lacks.
func (f *Folder) Sync(ctx context.Context, level replica.Level, idle time.Duration) error {
	_, err := f.SyncWith(ctx, level, idle)
	return err
}

// SyncQuietly is Sync for a caller that no user has asked. A later one tells of the saves that have been lost.
func (f *Folder) SyncQuietly(ctx context.Context, level replica.Level) error {
	_, err := f.syncBy(ctx, f.shared.r.QuietBarrier, level, 0)
	return err
}

// SyncWith is Sync, and returns its barrier, which says who was asked.
func (f *Folder) SyncWith(ctx context.Context, level replica.Level, idle time.Duration) (*replica.Receipt, error) {
	return f.syncBy(ctx, f.shared.r.Barrier, level, idle)
}

func (f *Folder) syncBy(ctx context.Context, newBarrier func(replica.Level) *replica.Receipt, level replica.Level, idle time.Duration) (*replica.Receipt, error) {
	if err := f.SendMoved(ctx); err != nil {
		return nil, err
	}
	barrier := newBarrier(level)
	_, err := waitFor(ctx, f.shared.r, barrier, level, idle)
	if errors.Is(err, ErrStalled) {
		silent, passed := f.shared.r.PassOverSilent(barrier)
		if passed && level != replica.All {
			_, err = waitFor(ctx, f.shared.r, barrier, level, idle)
		}
		if errors.Is(err, ErrStalled) && silent != nil {
			err = &UnansweredError{silent}
		}
	}
	if r := f.ignored.Private(); r != nil && err == nil {
		_, err = r.Wait(ctx, r.Barrier(replica.Saved), replica.Saved)
	}
	return barrier, err
}

// An UnansweredError is ErrStalled for a sync that some connected members have not answered.
type UnansweredError struct{ Members []circle.DeviceID }

func (*UnansweredError) Error() string { return ErrStalled.Error() }
func (*UnansweredError) Unwrap() error { return ErrStalled }

func waitFor(ctx context.Context, r *replica.Replica, receipt *replica.Receipt, level replica.Level, idle time.Duration) ([]circle.DeviceID, error) {
	if idle <= 0 {
		return r.Wait(ctx, receipt, level)
	}
	const checks = 8
	var gauge *replica.Gauge // Most waits end before they need one.
	for still := 0; still < checks; still++ {
		slice, cancel := context.WithTimeout(ctx, idle/checks)
		holders, err := r.Wait(slice, receipt, level)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return holders, err
		}
		if gauge == nil {
			gauge = r.Gauge()
			defer gauge.Close()
		}
		if gauge.Moved() {
			still = -1
		}
	}
	return nil, ErrStalled
}
