package mutate

import (
	"slices"

	"lockbox/test/sim"
)

// All returns every mutation.
func All() []Mutation {
	return slices.Concat([]Mutation{
		{"ack-before-fsync", sim.Durable, "acknowledges a version without committing it", []Edit{
			{"replica/commit.go", "err := r.store.Commit(l)", "var err error"}}},
		{"no-directory-sync", sim.Durable, "commits a new file without syncing its directory", []Edit{
			{"storage/store/commit.go", "if !f.named &&", "if false &&"}}},
		{"ignore-failed-fsync", sim.Durable, "carries on when fsync fails", []Edit{
			{"storage/store/commit.go", "fsys.Sync(handles...)", "func() error { _ = fsys.Sync(handles...); return nil }()"}}},
		{"trust-the-cache", sim.Durable, "vouches for what a killed run left unsynced", []Edit{
			{"storage/store/files.go", "if !flush {", "if true {"}}},
		{"trust-failed-pages", sim.Durable, "believes the cache after a run was killed in a failing fsync", []Edit{
			{"storage/store/files.go", "\thandle.DropCache()", "_ = handle"}}},
		{"one-copy", sim.Durable, "calls a save synced when one device has it", []Edit{
			{"replica/receipt.go", "\treturn len(ids) > 1\n", "return len(ids) > 0\n"},
			{"replica/synced.go", "none.Union(one)", "none.Union(one.Minus(one))"}}},
		{"sync-waits-for-nothing", sim.Durable, "returns from sync without a second copy", []Edit{
			{"replica/barrier.go", "\tt.addAll(owed)\n", ""}}},
		{"collect-leased-chunks", sim.Kept, "frees the chunks of a file that is being written", []Edit{
			{"storage/store/collect.go", "g.held[pack] = true", "g.held[pack] = false"}}},

		{"no-gate-in", sim.Sealed, "takes pushes from any epoch", []Edit{
			{"replica/session.go", " || epoch != r.log.Epoch()", ""},
			{"replica/receive.go", " || !table.Matches(log)", ""}}},
		{"no-gate-out", sim.Sealed, "lets frames that were queued before an eviction leave after it", []Edit{
			{"replica/session.go", "func (u *unconfirmed) wraps() bool {", "func (u *unconfirmed) wraps() bool { return false }\nfunc (u *unconfirmed) _() bool {"}}},
		{"old-wrapping-keys", sim.Sealed, "goes on wrapping for the members of the epoch before", []Edit{
			{"storage/shelf/shelf.go", "\ts.wrapper = nil\n", ""}}},

		{"undo-eviction", sim.Agreed, "lets the next record cancel a removal", []Edit{
			{"rules/circle/fold.go", "if f.in.has(r) &&", "if f.in.has(r) && (h.owner || !f.in.has(r+1)) &&"}}},
		{"thief-admits", sim.Agreed, "counts joins that race their sponsor's eviction", []Edit{
			{"rules/circle/fold.go", "f.nodes[r].Kind != Leave &&", "f.nodes[r].Kind == Phrase &&"}}},
		{"log-not-synced", sim.Agreed, "calls an eviction seen before it is on disk", []Edit{
			{"base/disk/disk.go", "temp))\n\t}\n", "temp))\n\t}\nreturn nil\n"},
			{"base/disk/disk.go", "return fsys.SyncDir(dirs...)", "return nil"}}},

		{"keep-old-wraps", sim.Rewrapped, "rewraps, but leaves the old segments on disk", []Edit{
			{"storage/shelf/rewrite.go", "Index.Remove(nums...)", "Index.Remove(nums[:0]...)"}}},

		{"last-writer-wins", sim.Kept, "shows only the newest of concurrent edits", []Edit{
			{"rules/folder/conflict.go", "s.files = gather(parts, name)", "s.files = gather(parts, name)\ns.files = s.files[:min(len(s.files), 1)]"}}},
		{"absence-is-deletion", sim.Kept, "deletes a file that a peer once held and now lacks", []Edit{
			{"replica/report.go", `"lockbox/internal/base/lane"`, `"lockbox/internal/base/lane"; "lockbox/internal/rules/folder"`},
			{"replica/report.go", "\t\tf.outbox.forgetSent()\n", `f.outbox.forgetSent()
				for v := range r.archive.tree.Each(f.remembered.Minus(f.report.Headers).Intersect(r.archive.tree.Files)) {
					_, _ = r.author.writeAll(promptPen, 0, folder.Strikes([]causal.Ref{v.Ref()}))
				}
			`}}},
		{"checkpoint-too-early", sim.Kept, "leaves a current version out of a checkpoint, and believes it", []Edit{
			{"rules/checkpoint/propose.go", "Frontier), live, pending)", "Frontier), live.Minus(causal.SetOf(l.Tree.Files.Minus(pending).Take(1)...)), pending)"},
			{"rules/checkpoint/judge.go", "if (!believed || private) && !explained {", "if false && private && explained {"}}},
		{"forget-what-was-replaced", sim.Same, "keeps showing what a checkpoint has replaced", []Edit{
			{"replica/install.go", "a.tree.Remove(v, by)", "_ = v"}}},

		{"any-peer-is-a-witness", sim.Honest, "takes the folder of a peer that is itself refilling for the whole", []Edit{
			{"rules/catchup/review.go", "s.Sound && !s.Doubts", "true"}}},
		{"emptiness-forgotten", sim.Honest, "takes a half-refilled store for complete after a restart", []Edit{
			{"replica/record.go", "r.catchUp.Resume(nil, nil)", "r.catchUp.Resume(nil, nil); r.catchUp.Filled = true"}}},

		{"reuse-content-key", sim.Opaque, "seals every version under one key", []Edit{
			{"replica/author.go", "envelope.Seal(r.cfg.Circle, h, &d.Meta, x.Key,", "envelope.Seal(r.cfg.Circle, h, &d.Meta, func() content.Key { x.Key = content.Key{1}; return x.Key }(),"}}},
		{"plaintext-on-disk", sim.Opaque, "writes a file's name in the store", []Edit{
			{"replica/author.go", "x.Envelope = envelopes[i]", `x.Envelope = envelopes[i]
				if f, err := r.cfg.Disk.Create("store/name"); err == nil {
					_, _ = f.WriteAt([]byte(x.meta.Name), 0)
					_ = f.Close()
				}`}}},
	}, retiring(), dropping(), depositing())
}

// sceneOf has the scenes on which some mutations are tried, since random schedules seldom reach them.
var sceneOf = map[string]string{
	"no-fence": "three-caches", "remembered-answers": "three-caches", "one-yes": "three-caches",
	"retire-when-here": "unsynced-over-synced", "hidden-is-history": "unsynced-over-synced",
	"no-last-whole-version": "offline-halfway",
}
