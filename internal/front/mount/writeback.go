package mount

import (
	"strconv"

	"lockbox/internal/base/pace"
)

// This file has the helper ask the kernel for the pages that programs have changed through mappings.

// writeBack has the kernel send those of some files, and reports whether it could. It cannot use syncfs,
// which waits for it. An open costs far more than a look, so the helper keeps them open until the next call.
func (in *inotifier) writeBack(files []*openFile, wait bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.running() || len(files)+len(in.kept) == 0 {
		return true
	}
	defer pace.Poke(in.wake) // to start the wait for dismissing the helper
	s, before := Step{Op: EventWriteBack, Wait: wait}, in.kept
	in.kept = map[*node]bool{}
	for _, f := range files {
		if before[f.node] || in.playOn(f.node, EventKeep) { // It may have been closed since.
			in.kept[f.node], s.Kept = true, append(s.Kept, strconv.FormatUint(f.node.id, 10))
		} else if in.helper == nil {
			return false
		}
	}
	return in.play(s)
}

// awaitWriteBack reports whether the pages of one file have come.
func (in *inotifier) awaitWriteBack(n *node) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	defer pace.Poke(in.wake)
	return !in.running() || in.playOn(n, EventSync)
}

// playOn has the helper take a step on a file, which it finds in the attic.
func (in *inotifier) playOn(n *node, op EventOp) bool {
	setScene := func(s scene) {
		in.table.mu.Lock()
		defer in.table.mu.Unlock()
		in.scene = s
	}
	name := strconv.FormatUint(n.id, 10)
	setScene(scene{op: EventSync, name: name, target: n})
	defer setScene(scene{})
	return in.play(Step{Op: op, Path: []string{in.attic}, Name: name})
}
