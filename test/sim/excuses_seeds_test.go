package sim

import (
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// These are the records of schedules that a check once failed wrongly.
var seedDoctorings = []doctoring{
	{"holds", "the device has had the renamed file's bytes", func(r *record, explained bool) excuse {
		_, moved := r.rename(r.report, "moved")
		moved.Version.Role = folder.Move
		r.headers.enter(r.b, moved.Version)
		if r.headers[moved.Dot].held[r.b] = r.tick(); !explained {
			r.headers[r.report.Dot].held[r.b] = r.tick()
		}
		return holdsIf(!r.headers.gaveBytes(r.headers[moved.Dot], r.b))
	}},
	{deletedFirst, "it was saved over, and is the same file", renamedOverAnother(func(r *record, rename, _ *folder.Version) { rename.File = r.report.File })},
	{deletedFirst, "another file was renamed over it", renamedOverAnother(func(_ *record, rename, _ *folder.Version) { rename.Content.Size++ })},
	{deletedFirst, "the unsynced edit follows from the rename", renamedOverAnother(func(_ *record, rename, edit *folder.Version) {
		edit.Replaces = []causal.Ref{rename.Ref()}
	})},
	{keptBySuspect, "the rival replaced only the move", renamedAndUndone(func(rival *folder.Version) { rival.Replaces = rival.Replaces[:1] })},
	{freedByAnUndo, "the change had not been waiting", freedChange(func(_ *folder.Undone, waited *causal.Set) { *waited = nil })},
	{freedByAnUndo, "the undo names another path", freedChange(func(step *folder.Undone, _ *causal.Set) { step.Path = "other" })},
	{anothersFreedByAnUndo, "the save had not been waiting", func(r *record, explained bool) excuse {
		if explained {
			return whyUnlistedByAnUndo(nil, nil, r.final, waits{others: r.saved.versions})
		}
		return whyUnlistedByAnUndo(nil, nil, r.final, waits{suspects: r.saved.versions})
	}},
	{deletedBesideASave, "the save was another device's", deletedBeside(func(r *record, other, _ *save) { other.by = r.b })},
	{deletedBesideASave, "the save was in another directory", deletedBeside(func(_ *record, other, _ *save) { other.path = "elsewhere/other" })},
	{deletedBesideASave, "the save did not go with the directory", deletedBeside(func(_ *record, _, rm *save) { rm.knew = nil })},
	{"holds", "the save between was on one device", func(r *record, explained bool) excuse {
		between, entry := r.put("report", r.report)
		last, _ := r.put("report", entry)
		if between.edit = entry.Dot; !explained {
			delete(between.text.beenOn, r.b)
		}
		return holdsIf(r.headers.retiredUnder(r.a, last.last.Dot, r.saves).Has(r.report.Dot))
	}},
	{"holds", "the device has had the save between", func(r *record, explained bool) excuse {
		between, entry := r.put("report", r.report)
		last, _ := r.put("report", entry)
		if between.edit = entry.Dot; !explained {
			r.headers[entry.Dot].held[r.a] = r.tick()
		}
		return holdsIf(r.headers.retiredUnder(r.a, last.last.Dot, r.saves).Has(r.report.Dot))
	}},
	{movedWithItsDirectory, "the deleter had seen the move", refilledAfter(func(r *record, move, rm *save) { rm.knew = move.versions })},
	{movedWithItsDirectory, "the deleter lacked the edit that replaced the file", func(r *record, explained bool) excuse {
		s, _ := r.put("report", r.report)
		s.by, s.edit = &device{index: 2}, s.last.Dot
		return refilledAfter(func(r *record, _, rm *save) {
			if r.final = append(r.final, folder.Entry{Meta: folder.Meta{Content: s.text.ref}, Version: new(folder.Version)}); explained {
				rm.knew = s.versions
			}
		})(r, false)
	}},
	{movedWithItsDirectory, "the directory went with an edit of another file", func(r *record, explained bool) excuse {
		s, _ := r.put("report", r.report)
		s.by, s.edit = &device{index: 2}, s.last.Dot
		_, rival := r.put("report", r.report)
		r.owed = r.owed[:len(r.owed)-1]
		if !explained {
			rival.File[0]++
		}
		return refilledAfter(func(r *record, _, rm *save) {
			r.final, rm.replaces = append(r.final, folder.Entry{Meta: folder.Meta{Content: s.text.ref}, Version: new(folder.Version)}), append(rm.replaces, rival)
		})(r, false)
	}},
	{movedWithItsDirectory, "the mover had seen the file deleted", refilledAfter(func(_ *record, move, _ *save) { move.moved = nil })},
	{movedWithItsDirectory, "another device put back a file that was deleted by itself", func(r *record, explained bool) excuse {
		return refilledAfter(func(r *record, move, rm *save) {
			move.moved, move.byID[0] = nil, 1
			if !explained {
				ofDir := *rm
				r.saves, rm.dirs = append(r.saves, &ofDir), nil
			}
		})(r, false)
	}},
	{movedWithItsDirectory, "the mover had had the version", deletedInTwoSteps(func(r *record, move, _ *save) { move.knew = r.saved.versions })},
	{movedWithItsDirectory, "another change came between the deletions", deletedInTwoSteps(func(_ *record, _, outer *save) { outer.follows = new(save) })},
	{movedWithItsDirectory, "the file was not in the outer directory", deletedInTwoSteps(func(_ *record, _, outer *save) { outer.path = "other" })},
	{movedWithItsDirectory, "it is not its deleter that put it back", deletedInTwoSteps(func(r *record, _, _ *save) { r.final[0].Version.Author[0]++ })},
	{movedWithItsDirectory, "the deleted directory had not merged with the moved one", func(r *record, explained bool) excuse {
		return refilledAfter(func(r *record, move, rm *save) {
			rm.dirs, rm.versions = []folder.DirID{{2}}, rm.versions.Union(causal.SetOf(causal.Dot{Seq: 97}))
			dir := twinHeader{Header: causal.Header{Replaces: []causal.Ref{{Dot: causal.Dot{Seq: 96}}}}}
			if r.headers[causal.Dot{Seq: 97}] = dir; explained {
				r.headers[move.versions.First()] = dir
			}
		})(r, false)
	}},
	{movedWithItsDirectory, "another directory was deleted", refilledAfter(func(_ *record, _, rm *save) { rm.dirs = []folder.DirID{{2}} })},
}

// deletedInTwoSteps has the report's directory deleted, and then the one above, which a device that lacks the report has moved.
func deletedInTwoSteps(spoil func(r *record, move, outer *save)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		r.report.Path = "dir/sub/report"
		return refilledAfter(func(r *record, move, inner *save) {
			outer := &save{what: "remove", path: "dir", by: inner.by, at: r.tick(), dirs: move.dirs, follows: inner}
			move.moved, inner.dirs, r.saves = nil, []folder.DirID{{2}}, append(r.saves, outer)
			if !explained {
				spoil(r, move, outer)
			}
		})(r, false)
	}
}

// renamedOverAnother has the report renamed over another file, and then an edit of it come that was made apart.
func renamedOverAnother(spoil func(r *record, rename, edit *folder.Version)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		_, edit := r.put("report", r.report)
		rename := &folder.Version{Header: causal.Header{Dot: causal.Dot{Seq: 99}, Replaces: []causal.Ref{{Dot: r.report.Dot}}}, Meta: r.report.Meta}
		if rename.File[0]++; !explained {
			spoil(r, rename, edit.Version)
		}
		r.headers.enter(r.a, rename)
		r.headers.enter(r.a, edit.Version)
		return r.headers.whyLetGo(r.a, edit.Dot, false, nil, causal.SetOf(r.report.Dot))
	}
}

// renamedAndUndone is undoneAfterSettingApart for a report that had been renamed.
func renamedAndUndone(spoil func(rival *folder.Version)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		_, moved := r.rename(r.report, "moved")
		rival, over := r.put("moved", moved)
		_, again := r.add("chmod", "copy", r.saved.text)
		again.File[0]++
		rival.by, again.Version.Replaces = r.b, []causal.Ref{{Dot: r.report.Dot}}
		if over.Version.Replaces = append(over.Version.Replaces, again.Version.Replaces...); !explained {
			spoil(over.Version)
		}
		r.headers.enter(r.b, over.Version)
		return r.whyUndone(r.a, again)
	}
}

// freedChange has the report show during an undo.
func freedChange(spoil func(step *folder.Undone, waited *causal.Set)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		step, waited := folder.Undone{Path: "report", Action: folder.Beyond}, causal.SetOf(r.report.Dot)
		if !explained {
			spoil(&step, &waited)
		}
		return whyUnlistedByAnUndo([]folder.Undone{step}, nil, r.final, waits{suspects: waited})
	}
}

// deletedBeside is refilledAfter, where a third device has deleted the report and saved another file.
func deletedBeside(spoil func(r *record, other, rm *save)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		s, _ := r.add("remove", "report", nil, r.report)
		s.by = &device{index: 2}
		return refilledAfter(func(r *record, _, rm *save) {
			other := &save{by: s.by, path: "other", text: new(text), edit: causal.Dot{Seq: 97}}
			if r.saves, rm.knew = append(r.saves, other), causal.SetOf(other.edit); !explained {
				spoil(r, other, rm)
			}
		})(r, false)
	}
}

// refilledAfter has a delete the report's directory while b moves it, and b then put the report back.
func refilledAfter(spoil func(r *record, move, rm *save)) func(*record, bool) excuse {
	return func(r *record, explained bool) excuse {
		rm, _ := r.add("remove", "dir", nil, r.report)
		move := &save{what: renames, by: r.b, dirs: []folder.DirID{{1}}, moved: r.final, versions: causal.SetOf(causal.Dot{Seq: 98})}
		again := r.report
		again.Dot.Seq, again.Version = 99, &folder.Version{Meta: folder.Meta{Extra: &folder.Extra{Origin: &folder.Origin{ID: r.report.ID}}}}
		if rm.dirs, r.saves, r.final = move.dirs, append(r.saves, move), []folder.Entry{again}; !explained {
			spoil(r, move, rm)
		}
		return r.verdict()
	}
}

// Such a job may take the lock that the write holds, on the simulator's only thread.
func TestNoJobThatWritesTheLogRunsInsideAWriteOfIt(t *testing.T) {
	for _, job := range []replica.Job{replica.Upkeep, replica.Rewrap} {
		w := newWorld(Schedule{Seed: 1, Scene: "doctored"}, nil)
		w.perform(scene{devices: 2, script: func(stage) {
			p := w.anchor.proc
			p.do(0, claimLog, func() {
				p.wake(job)
				if w.run(time.Second); !p.woken[job] {
					t.Errorf("job %d has run", job)
				}
			})
		}})
	}
}
