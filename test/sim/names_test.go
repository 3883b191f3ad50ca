package sim

import (
	"testing"

	"lockbox/internal/rules/folder"
)

func TestUndoMayTakeOnlyWhatAMoveAloneKept(t *testing.T) {
	for _, deleted := range []string{"apart", "not at all", "by the suspect", "under one of two names"} {
		r := newRecord()
		if deleted == "under one of two names" {
			r.report.Extra = &folder.Extra{Links: []folder.Link{{Name: "other"}}}
		}
		move, moved := r.rename(r.report, "moved")
		if move.by = r.b; deleted != "not at all" {
			if s, _ := r.add("remove", "report", nil, r.report); deleted == "by the suspect" {
				s.by = r.b
			}
		}
		if got := r.keptOnlyBy(r.b, moved); got != (deleted == "apart") || r.keptOnlyBy(r.b, r.report) {
			t.Errorf("deleted %s: %v", deleted, got)
		}
	}
}

func TestOldNameMayStayOnlyByALinkThatTheRenameHadNotHeardOf(t *testing.T) {
	for _, heard := range []bool{false, true} {
		r := newRecord()
		link, _ := r.add("link", "report", r.saved.text)
		if link.by, link.source = r.b, &r.report; heard {
			r.report.Extra = &folder.Extra{Links: []folder.Link{{Name: "other"}}}
		}
		s, _ := r.rename(r.report, "moved")
		if problem := r.checkVacated(s); (problem != nil) != heard {
			t.Errorf("heard %v: %v", heard, problem)
		}
	}
}

func TestChosenCopyIsACopyAgainOnlyBesideALaterSave(t *testing.T) {
	for _, later := range []string{"beside it", "over it", "elsewhere"} {
		r := newRecord()
		r.report.Path, r.report.ConflictOf = "report (conflict)", "report"
		s, chosen := r.rename(r.report, "report")
		switch r.final = []folder.Entry{r.report}; later {
		case "beside it":
			r.put("report")
		case "over it":
			r.put("report", chosen)
		default:
			r.put("other")
		}
		if problem := r.checkGone(s, r.report); (problem == nil) != (later == "beside it") {
			t.Errorf("a save %s: %v", later, problem)
		}
	}
}
