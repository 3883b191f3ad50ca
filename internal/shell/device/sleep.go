package device

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lockbox/internal/replica"
)

// SendLast is Flush, and also waits for this disk, and for the members in reach to take what the depot has not.
func (d *Device) SendLast(ctx context.Context) error {
	err := d.Flush(ctx)
	level := replica.Saved // The depot may have answered before this disk has.
	if s := d.Status(); s.PeersOnline > 0 && s.UnsyncedChanges > s.DepositedChanges {
		level = replica.Deposited
	}
	return errors.Join(err, d.files.SyncQuietly(ctx, level))
}

// haste is what a coming sleep does to a device that must lock before it.
type haste struct {
	sleeps, leavesWord atomic.Bool
	// due ends when the time for the network is up.
	due    context.Context
	expire context.CancelFunc
	left   atomic.Int64
}

func newHaste() *haste {
	h := &haste{}
	h.due, h.expire = context.WithCancel(context.Background())
	return h
}

// limit bounds one of the waits for the network that closing a device has.
func (h *haste) limit(ctx context.Context, most time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, most)
	forget := context.AfterFunc(h.due, cancel)
	return ctx, func() { forget(); cancel() }
}

// Hurry says that the device is to close before a sleep. Close, even if it has begun, then waits for the network
// only until the earliest deadline given. With leaveWord it leaves the word of the lock to the caller: see Latch.Unsent.
func (d *Device) Hurry(deadline time.Time, leaveWord bool) {
	d.haste.leavesWord.Store(leaveWord)
	d.haste.sleeps.Store(true)
	time.AfterFunc(time.Until(deadline), d.haste.expire)
}

// LeftAtSleep counts the changes that were neither synced nor deposited when a hurried device closed.
func (d *Device) LeftAtSleep() int { return int(d.haste.left.Load()) }

// flushToSleep is flushLast for a hurried device.
func (d *Device) flushToSleep() {
	if d.ctx.Err() != nil {
		return
	}
	ctx, cancel := d.haste.limit(d.ctx, lastDepositWait)
	defer cancel()
	if !d.Waiting().CutOff && d.SendLast(ctx) != nil && ctx.Err() != nil {
		d.home.Logger.Warn(LogOutOfTime)
	}
	d.haste.left.Store(int64(d.Waiting().Changes))
}
