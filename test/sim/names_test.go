package sim

import (
	"strings"
	"testing"

	"lockbox/internal/rules/folder"
)

func TestUndoMayTakeOnlyWhatAMoveAloneKept(t *testing.T) {
	for _, deleted := range []string{"apart", "not at all", "by the suspect"} {
		r := newRecord()
		move, moved := r.rename(r.report, "moved")
		if move.by = r.b; deleted != "not at all" {
			if s, _ := r.add("remove", "report", nil, r.report); deleted == "by the suspect" {
				s.by = r.b
			}
		}
		if got := r.whyUndone(r.b, moved) == keptBySuspect; got != (deleted == "apart") || r.whyUndone(r.b, r.report) != "" {
			t.Errorf("deleted %s: %v", deleted, got)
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

func TestOldNameMayStayOnlyByAChoiceThatTheRenameHadNotHeardOf(t *testing.T) {
	for _, choice := range []string{"unheard", "heard", "the renamer's", "of another file"} {
		r := newRecord()
		side := r.report
		side.Path, side.ConflictOf = "report (conflict)", "report"
		chose, _ := r.rename(side, "report")
		switch chose.by = r.b; choice {
		case "heard":
			r.report.Moves++
		case "the renamer's":
			chose.by = r.a
		case "of another file":
			chose.source.File = folder.FileID{2}
		}
		s, _ := r.rename(r.report, "moved")
		if problem := r.checkVacated(s); (problem == nil) != (choice == "unheard") {
			t.Errorf("the choice was %s: %v", choice, problem)
		}
	}
}

func TestRenameMayBeUndoneOnlyByAChangeOfNamesThatItHadNotSeen(t *testing.T) {
	for other, excused := range map[string]bool{"another's rename": true, "another's elsewhere rename": false, "another's chmod": false, "its own earlier rename": false} {
		r := newRecord()
		rival, _ := r.add(other[strings.LastIndexByte(other, ' ')+1:], "report", r.saved.text)
		if strings.Contains(other, "elsewhere") {
			rival.path = "other"
		}
		if rival.source = &r.report; strings.HasPrefix(other, "another") {
			rival.by = r.b
		}
		s, _ := r.rename(r.report, "moved")
		r.final = []folder.Entry{r.report}
		if problem := r.checkGone(s, r.report); (problem == nil) != excused {
			t.Errorf("after %s: %v", other, problem)
		}
	}
}
