package mount

import (
	"slices"
	"time"

	"lockbox/internal/rules/order"
)

// A program's changes show elsewhere in order. What it has written to files that are still open has no version to be followed, until one is made here.

// saveLogsBefore saves what f's writer has appended to other files before its last write to f,
// so that an index never overtakes its log. It is called with no lock.
func (sv *saver) saveLogsBefore(f *openFile) {
	type log struct {
		*openFile
		asLog, asHalf bool
	}
	var logs []log
	sv.mu.Lock()
	for other := range sv.held {
		if !f.dirty || !other.dirty || other.changedAt >= f.changedAt || other.writer == nil || f.writer == nil || !other.writer.by[0].is(f.writer.by[0]) {
			continue
		}
		n := other.node
		isLog := other.writer.appends && !other.guarded || n.stored.size > 0 || other.unitHold != nil && n.isUnitLog()
		// An unfinished file that is open for a moment is taken for a draft, unless its name pairs it with f.
		lasts := other.half != nil || time.Since(other.dirtySince) >= keepAfter
		paired := n.parent == f.node.parent && slices.Contains(slices.Collect(order.Stems(f.node.name)), n.name)
		if isLog || lasts || paired {
			logs = append(logs, log{other, isLog, lasts || paired})
		}
	}
	slices.SortFunc(logs, func(a, b log) int { return byLastWrite(a.openFile, b.openFile) })
	sv.mu.Unlock()
	for _, l := range logs {
		_ = sv.locked(l.openFile, func(f *openFile) error { return sv.saveEarlier(f, l.asLog, l.asHalf) }) // Status counts the file.
	}
}

// saveEarlier saves a file that has only grown: under its name if it may be a log, or else beside that if it may have a half.
func (sv *saver) saveEarlier(f *openFile, asLog, asHalf bool) error {
	switch {
	case asLog && f.changes.onlyAppends():
		return sv.saveUnasked(f)
	case asHalf && !f.closed && !f.changes.jumps && sv.isUnfinished(f) && sv.keepsHalves(f):
		return sv.saveHalfAs(f, true)
	}
	return nil
}

// saveOutputs saves what a thread's process has written to the files that it has open, before it deletes a file that it
// has not made. An archiver's deletion must not reach other devices ahead of its archive. It is called with no lock.
func (sv *saver) saveOutputs(in Call, name string) {
	var outputs []*openFile
	sv.mu.Lock()
	if n := sv.childOf(in.Node, name); len(sv.held) > 0 && n != nil && n.stored.size > 0 && !n.private {
		by := sv.seen.programs.of(in.Pid)[0]
		for _, f := range sv.heldFiles() {
			if by != 0 && !n.maker.is(by) && f.node != n && f.dirty && f.unitHold == nil && f.node.lastWriter.is(by) {
				outputs = append(outputs, f)
			}
		}
	}
	sv.mu.Unlock()
	for _, f := range outputs {
		_ = sv.locked(f, sv.saveOutput) // The deleted file stays in history, and status counts this one.
	}
}

// rushTime is the most that lies between the saves that a program's other changes force, if the next is to be expected.
const rushTime = 100 * time.Millisecond

// noteForcedSave notes such a save, and reports whether it closely follows the last. It is called with f's lock.
func (f *openFile) noteForcedSave() bool {
	last := f.forcedAt
	f.forcedAt = time.Now()
	return f.forcedAt.Sub(last) < rushTime
}

func (sv *saver) saveOutput(f *openFile) error {
	sv.mu.Lock()
	isLog := sv.isLog(f) && !f.savedByFolding()
	sv.mu.Unlock()
	switch {
	case f.closed:
	case isLog && !f.isDatabase():
		f.changes.fleeting = f.noteForcedSave()
		defer func() { f.changes.fleeting = false }()
		return sv.saveUnasked(f)
	case sv.isUnfinished(f) && sv.keepsHalves(f):
		return sv.saveHalfAs(f, true)
	}
	return nil
}
