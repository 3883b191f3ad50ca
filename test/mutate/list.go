package mutate

import "lockbox/test/sim"

// All returns every mutation.
func All() []Mutation {
	return []Mutation{
		{"ack-before-fsync", sim.Durable, "acknowledges a version without committing it", []Edit{
			{"replica/commit.go", "err := r.store.Commit(l)", "var err error"}}},
		{"no-directory-sync", sim.Durable, "commits a new file without syncing its directory", []Edit{
			{"store/commit.go", "if !f.named &&", "if false &&"}}},
		{"ignore-failed-fsync", sim.Durable, "carries on when fsync fails", []Edit{
			{"store/commit.go", "fsys.Sync(handles...)", "func() error { _ = fsys.Sync(handles...); return nil }()"}}},
		{"trust-the-cache", sim.Durable, "vouches for what a killed run left unsynced", []Edit{
			{"store/files.go", "err == nil && flush", "false"}}},
		{"trust-failed-pages", sim.Durable, "believes the cache after a run was killed in a failing fsync", []Edit{
			{"store/files.go", "f.handle.DropCache()", ""}}},
		{"one-copy", sim.Durable, "calls a save synced when one device has it", []Edit{
			{"replica/receipt.go", "countCopies(holders, onDisk) < 2", "countCopies(holders, onDisk) < 1"}}},
		{"sync-waits-for-nothing", sim.Durable, "returns from sync without a second copy", []Edit{
			{"replica/barrier.go", "!ok && r.catalog.essential(e)", "!ok && false"}}},
		{"collect-leased-chunks", sim.Kept, "frees the chunks of a file that is being written", []Edit{
			{"store/collect.go", "g.held[pack] = true", "g.held[pack] = false"}}},

		{"no-gate-in", sim.Sealed, "takes pushes from any epoch", []Edit{
			{"replica/session.go", " || epoch != r.log.Epoch()", ""},
			{"replica/receive.go", " || !table.Matches(log)", ""}}},
		{"no-gate-out", sim.Sealed, "lets frames that were queued before an eviction leave after it", []Edit{
			{"replica/session.go", "func (u *unconfirmed) wraps() bool {", "func (u *unconfirmed) wraps() bool { return false }\nfunc (u *unconfirmed) _() bool {"}}},
		{"old-wrapping-keys", sim.Sealed, "goes on wrapping for the members of the epoch before", []Edit{
			{"replica/membership.go", "r.journal.wrapper = nil", ""}}},

		{"undo-eviction", sim.Agreed, "lets the next record cancel a removal", []Edit{
			{"circle/fold.go", "if f.in.has(r) &&", "if f.in.has(r) && (h.owner || !f.in.has(r+1)) &&"}}},
		{"thief-admits", sim.Agreed, "counts joins that race their sponsor's eviction", []Edit{
			{"circle/fold.go", "f.nodes[r].Kind != Leave &&", "f.nodes[r].Kind == Phrase &&"}}},
		{"log-not-synced", sim.Agreed, "calls an eviction seen before it is on disk", []Edit{
			{"disk/disk.go", "temp))\n\t}\n", "temp))\n\t}\nreturn nil\n"}}},

		{"keep-old-wraps", sim.Rewrapped, "rewraps, but leaves the old segments on disk", []Edit{
			{"replica/rewrap.go", "r.store.Index.Remove(nums...)", "r.store.Index.Remove(nums[:0]...)"}}},

		{"last-writer-wins", sim.Kept, "shows only the newest of concurrent edits", []Edit{
			{"folder/conflict.go", "slices.SortFunc(heads, nameOrder)", "slices.SortFunc(heads, nameOrder)\nheads = heads[:1]"}}},
		{"absence-is-deletion", sim.Kept, "deletes a file that a peer once held and now lacks", []Edit{
			{"replica/reconcile.go", "import (", `import ("lockbox/internal/folder"`},
			{"replica/reconcile.go", "of our copy.", `of our copy.
				if r := f.session.r; f.lost && e.Content.Stored() {
					r.mu.Unlock()
					r.Change(lane.Urgent, func(t *folder.Tree) ([]folder.Draft, error) {
						plan := t.At(folder.DirID{}).Plan(r.cfg.Rand, 0)
						err := plan.Remove(t.Path(&e.Version), false)
						return plan.Drafts, err
					})
					r.mu.Lock()
				}`}}},
		{"forget-what-was-replaced", sim.Same, "drops the record of a replacement along with old history", []Edit{
			{"replica/thinning.go", "if len(e.Replaces) == 0 {", "if true {"}}},

		{"any-peer-is-a-witness", sim.Honest, "takes the folder of a peer that is itself refilling for the whole", []Edit{
			{"replica/witness.go", " || !h.Filled", ""}}},
		{"erasure-forgotten", sim.Honest, "takes erased content for damage after a restart", []Edit{
			{"replica/load.go", "r.writeFilled(false)", "nil"}}},
		{"no-mending", sim.Honest, "lets a stale peer deny what the device's own index names", []Edit{
			{"replica/catchup.go", "if lacks && !everyone {", "if false {"}}},

		{"reuse-content-key", sim.Opaque, "seals every version under one key", []Edit{
			{"replica/change.go", "key := d.Key", "key := content.Key{1}"}}},
		{"plaintext-on-disk", sim.Opaque, "writes a file's name beside its commit mark", []Edit{
			{"replica/marks.go", "appendMarks(nil, j.owed)", "appendMarks(func() (b []byte) {\nif e := r.catalog.entries[j.owed[0].key]; e != nil {\nb = []byte(e.Name)\n}\nreturn b\n}(), j.owed)"}}},
	}
}
