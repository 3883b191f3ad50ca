package api

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"lockbox/internal/front/checkout"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/files"
)

// reader answers the calls that read the folder.
type reader struct {
	device    *device.Device
	files     *files.Folder
	mount     Mount
	checkouts *checkout.Ledger
	downloads downloads
}

var kindNames = map[folder.Kind]string{
	folder.File: "file", folder.Dir: "dir", folder.Symlink: "symlink", folder.Deleted: "deleted",
}

func describe(e files.Entry, where files.Presence, log *circle.Log) Entry {
	entry := Entry{
		Path: e.Path, Type: kindNames[e.Kind], Size: e.Size(), Copies: where.Copies, ConflictOf: e.ConflictOf,
		Mode: e.Mode, MTime: time.Unix(0, e.MTime).UTC(), Target: e.Target(), Version: e.ID.String(),
		Device: nameOf(e.Author, log), Local: where.Local, Pinned: where.Pinned, PinnedAbove: where.PinnedAbove, Ignored: e.Ignored,
	}
	if !utf8.ValidString(e.Path) {
		entry.RawPath = []byte(e.Path)
	}
	if !utf8.ValidString(e.ConflictOf) {
		entry.RawConflictOf = []byte(e.ConflictOf)
	}
	return entry
}

func nameOf(id circle.DeviceID, log *circle.Log) string {
	d, _ := log.Device(id)
	return d.Name
}

// list writes its array as it walks, so that a listing of any length takes little
// memory, and the client reads while the device writes.
func (s *reader) list(w http.ResponseWriter, r *http.Request) error {
	out, log := newLazyResponse(w, "application/json"), s.device.Log()
	buffered := bufio.NewWriterSize(out, 32<<10)
	entries, separator := json.NewEncoder(buffered), ""
	_ = buffered.WriteByte('[') // The writer keeps its first error for Flush.
	walk := s.files.Walk
	if flag(r, "outdated") {
		walk = s.files.WalkAsHeld
	}
	err := walk(r.Context(), r.PathValue("path"), flag(r, "recursive"), func(e files.Entry, where files.Presence) error {
		_, _ = buffered.WriteString(separator)
		separator = ","
		return entries.Encode(describe(e, where, log))
	})
	if err == nil {
		_, _ = buffered.WriteString("]\n")
		err = buffered.Flush()
	}
	return out.finish(err)
}

func (s *reader) conflicts(r *http.Request) ([]Entry, error) {
	copies, err := s.files.Conflicts(r.Context())
	entries, log := make([]Entry, len(copies)), s.device.Log()
	for i, e := range copies {
		entries[i] = s.describeFully(e, log)
	}
	return entries, err
}

func (s *reader) history(r *http.Request) ([]Revision, error) {
	if _, err := s.files.Stat(r.Context(), r.PathValue("path")); errors.Is(err, replica.ErrCatchingUp) {
		return nil, err // It cannot say which version is current.
	}
	past, err := s.files.History().Of(r.Context(), r.PathValue("path"))
	revisions, log := make([]Revision, len(past)), s.device.Log()
	for i, p := range past {
		revisions[i] = Revision{s.describeFully(p.Entry, log), time.Unix(0, p.Time).UTC(), p.Current}
	}
	// Dropping a conflict copy leaves a deletion that is current too. The file comes first.
	if i := slices.IndexFunc(revisions, func(r Revision) bool { return r.Current && r.Type != "deleted" }); i > 0 {
		revisions = slices.Concat(revisions[i:i+1], revisions[:i], revisions[i+1:])
	}
	return revisions, err
}

func (s *reader) inspect(r *http.Request) (Inspection, error) {
	e, stored, err := s.files.Inspect(r.Context(), r.PathValue("path"))
	if err != nil {
		return Inspection{}, err
	}
	found := Inspection{
		Path: e.Path, Version: e.ID.String(), Epoch: stored.Epoch.String(),
		Recipients: ids(stored.Recipients), Holders: ids(stored.Holders), Wraps: map[string]string{},
	}
	if log := s.device.Log(); log.Epoch() == stored.Epoch {
		found.Epoch = log.EpochString()
	}
	for id, wrap := range stored.Wraps {
		found.Wraps[id.String()] = hex.EncodeToString(wrap)
	}
	return found, nil
}

// ids spells out devices' ids, in order.
func ids(devices []circle.DeviceID) []string {
	spelt := spell(devices)
	slices.Sort(spelt)
	return spelt
}

func spell[T fmt.Stringer](values []T) []string {
	spelt := make([]string, len(values))
	for i, value := range values {
		spelt[i] = value.String()
	}
	return spelt
}

func (s *reader) verify(r *http.Request) (Verification, error) {
	report, err := s.device.Verify(r.Context())
	return Verification{
		Checked: report.Checked, Damaged: report.Damaged, Repaired: report.Repaired, Flawed: report.Flawed, StaleEnvelopes: report.StaleEnvelopes,
		Unreadable: append([]string{}, report.Lost...), Poll: pollOf(s.device.Log(), s.device.Replica().Self(), report.Asked),
		UnsoundUnits: report.UnsoundUnits,
	}, err
}
