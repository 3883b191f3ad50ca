package sim

import (
	"strings"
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
		if got := r.whyUndone(r.b, moved) == keptBySuspect; got != (deleted == "apart") || r.whyUndone(r.b, r.report) != "" {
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

func TestEditedVersionMayBeRepeatedOnlyForItsNames(t *testing.T) {
	for _, back := range []string{"as a link", "in another file", "with its bytes", "as an edit", "after a deletion", "after a rename over it"} {
		r := newRecord()
		r.report.ID = folder.VersionID{1}
		s, link := r.put("report", r.report)
		link.Dot.Seq += 100
		link.Version.Role, link.Version.Extra = folder.Move, &folder.Extra{Origin: &folder.Origin{ID: r.report.ID}}
		switch back {
		case "in another file":
			link.Content, link.File = r.report.Content, folder.FileID{2}
		case "with its bytes":
			link.Content = r.report.Content
		case "as an edit":
			link.Version.Role = folder.Edit
		case "after a deletion":
			s, _ = r.add("remove", "report", nil, r.report)
		case "after a rename over it":
			_, other := r.put("other")
			s.source = &other
		}
		r.final = []folder.Entry{link}
		if problem := r.checkGone(s, r.report); (problem == nil) != (back == "as a link" || back == "in another file") {
			t.Errorf("back %s: %v", back, problem)
		}
	}
}

func TestRenameMayBeUndoneOnlyByAChangeOfNamesThatItHadNotSeen(t *testing.T) {
	for other, excused := range map[string]bool{"another's link": true, "another's elsewhere link": false, "another's chmod": false, "its own earlier link": false} {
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
