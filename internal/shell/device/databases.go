package device

import (
	"context"
	"fmt"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
)

// foldedFile names the tenure in which the last log from format 3 or before was folded into its
// database. A home that joins again may bring more back.
const foldedFile = "databases-folded"

func (d *Device) tenureMark() string { return fmt.Sprintf("%v\n", d.keys.Load().Tenure) }

func (d *Device) mayHaveOldLogs() bool {
	mark, _ := disk.ReadFile(d.home.Disk, foldedFile) // Without it, it may.
	return string(mark) != d.tenureMark()
}

// foldOldLogs is called before the device meets anyone. What needs other members, as on a cache, follows later.
func (d *Device) foldOldLogs() {
	if !d.mayHaveOldLogs() {
		return
	}
	if d.drafts.HaveLogs() { // They have the last commits, and rest on the files as they are now.
		_ = d.drafts.Try(d.ctx) // Each of these is repeated.
	}
	_ = d.files.FoldOldLogs(d.ctx)
	d.watcher.Go(func() {
		for pause := time.Second; d.finishFolding(d.ctx) != nil; pause = min(2*pause, 10*time.Minute) {
			select {
			case <-d.ctx.Done():
				return
			case <-time.After(pause):
			}
		}
	})
}

func (d *Device) finishFolding(ctx context.Context) error {
	if err := d.replica.Ready(ctx); err != nil {
		return err
	}
	more := d.ignored.Returning() || d.drafts.HaveLogs()
	if err := d.files.FoldOldLogs(ctx); err != nil {
		return err
	} else if more {
		return replica.ErrCatchingUp
	}
	d.files.ExpectOldLogs(false)
	return disk.WriteHint(d.home.Disk, foldedFile, []byte(d.tenureMark()))
}
