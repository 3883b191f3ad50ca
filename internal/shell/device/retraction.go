package device

import (
	"errors"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/identity"
)

// A retraction is a newcomer's leave, signed before its join. Under the hub policy its keys need
// the hubs, so a join that is cut short may lose them. The next one then
// has only this with which to remove the member that never ran. So does the next sign-on.
const retractionPrefix = "retraction-"

var retractionDir = path.Dir(identity.KeysFile)

func retractionFile(id circle.DeviceID) string {
	return path.Join(retractionDir, retractionPrefix+id.String())
}

func (h *home) saveRetraction(join *circle.Draft, keys *identity.Keys) error {
	leave := circle.Draft{Body: circle.Body{Kind: circle.Leave, Circle: keys.Circle, Parents: []circle.RecordID{join.ID()}, Time: h.Now().Unix(), Subject: keys.ID}}
	if err := errors.Join(leave.Sign(keys.Sign), h.Disk.Mkdir(retractionDir), h.Disk.SyncDir(".")); err != nil {
		return err
	}
	return disk.WriteFile(h.Disk, retractionFile(keys.ID), leave.Marshal())
}

// retractions returns the names of their files.
func (h *home) retractions() (files []string) {
	names, _ := h.Disk.List(retractionDir) // Without them a member is left to evict.
	for _, name := range names {
		if strings.HasPrefix(name, retractionPrefix) {
			files = append(files, path.Join(retractionDir, name))
		}
	}
	return files
}

// retract removes from a log the members that this home's earlier tries have left there.
func (h *home) retract(log *circle.Log, self circle.DeviceID) *circle.Log {
	for _, file := range h.retractions() {
		record, _ := disk.ReadFile(h.Disk, file)
		if leave, err := circle.ParseDraft(record); err == nil && leave.Subject != self && log.Live(leave.Subject) {
			log, _ = log.Merge([][]byte{record}) // One that is damaged changes nothing.
		}
	}
	return log
}

// blankFile is in a home whose only memberships are from signing on, until its first start.
var blankFile = path.Join(retractionDir, "blank")

func (h *home) noteBlank() error {
	if !h.blank {
		return disk.Discard(h.Disk, blankFile)
	}
	return disk.WriteFile(h.Disk, blankFile, nil)
}

// isBlank reports whether a home is new, or has only signed on. An earlier release's start discards the retraction alone.
func (h *home) isBlank(old *identity.Keys) bool {
	_, err := disk.ReadFile(h.Disk, blankFile)
	return old == nil || err == nil && slices.Contains(h.retractions(), retractionFile(old.ID))
}

// discardRetractions tidies up if the keys of one have become the home's own.
func (h *home) discardRetractions(self circle.DeviceID) {
	files := h.retractions()
	if !slices.Contains(files, retractionFile(self)) {
		return
	}
	_ = disk.Discard(h.Disk, blankFile) // Alone it means nothing.
	for _, file := range files {
		if file != retractionFile(self) && disk.Discard(h.Disk, file) != nil {
			return
		}
	}
	_ = disk.Discard(h.Disk, retractionFile(self)) // Or the next start does.
}
