package device

import (
	"bytes"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/unlock"
)

// offboardedFile holds a circle's id, and the name of the admin who closed it.
const offboardedFile = "offboarded"

// OffboardedBy names the admin on whose order the device has left its circle, if it has.
func (l *Latch) OffboardedBy() string {
	log := l.d.Log()
	if log.Live(l.d.id) {
		return ""
	}
	data, _ := disk.ReadFile(l.d.home.Disk, offboardedFile)
	if id := log.ID(); bytes.HasPrefix(data, id[:]) {
		return string(data[len(id):])
	}
	return ""
}

// offboarded obeys a standing order. The admin did not have this circle's log, and so could
// sign no eviction. A leave is a record on which members of every release agree.
func (l *Latch) offboarded(admin string) {
	l.leaving.Lock()
	defer l.leaving.Unlock()
	d := l.d
	key, err := d.owner.signingKey(d.Log())
	if err != nil {
		return // It is out already.
	}
	id := d.Log().ID()
	_ = disk.WriteFile(d.home.Disk, offboardedFile, append(id[:], admin...)) // It only explains the leave.
	draft, err := d.Log().Leave(d.id)
	if err == nil {
		err = d.owner.record(draft, key, nil)
	}
	if err != nil {
		d.home.Logger.Error("cannot leave the circle, which an admin has closed", "admin", admin, "error", err)
	} else {
		d.home.Logger.Warn("this device has left its circle, since an admin has offboarded its user", "admin", admin)
	}
	if l.NeedsHub() {
		_ = unlock.Disallow(d.home.Disk)                // Want tries again, and reports a failure.
		time.AfterFunc(spreadWait+time.Second, func() { // Nobody else has the record yet.
			if d.ctx.Err() == nil {
				l.Want(Evicted)
			}
		})
	}
}
