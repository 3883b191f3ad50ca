package api

import (
	"context"
	"net/http"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/shell/ignored"
)

// Ignoring is the part of a Status that compares the folder with its ignore rules.
// A list of files ends at ignored.MaxListed paths.
type Ignoring struct {
	// BadRules are the rules files that cannot be read, wholly or in part.
	BadRules []string `json:"bad_rules,omitempty"`
	// IgnoredUncovered are ignored files that no rule covers any more.
	IgnoredUncovered []string `json:"ignored_uncovered,omitempty"`
	// SyncedCovered are synced files that a rule matches.
	SyncedCovered []string `json:"synced_covered,omitempty"`
}

// noteIgnoring adds to a status that has been judged. A file that is ignored only for want
// of its rules may be anyone's work, so the device is then not called safe.
func (s *Status) noteIgnoring(r ignored.Report) {
	s.IgnoredUncovered, s.SyncedCovered = r.Uncovered, r.Covered
	if r.Stopped != nil {
		sentence := "The store of ignored files has failed, and this device is stopping: " + text.Safe(r.Stopped.Error()) + "."
		s.Safe, s.Verdict, s.Problems = false, "Not safe: "+sentence, append(s.Problems, sentence)
	}
	if r.Stuck != nil {
		s.Problems = append(s.Problems, "New files wait, since one that a rule covers cannot be made an ignored one: "+
			text.Safe(r.Stuck.Error())+". Free some space, or delete that file.")
	}
	if r.Returning {
		s.Problems = append(s.Problems, "Some ignored files do not show until there is room to give them new keys: free some space.")
	}
	for _, f := range r.Faults {
		sentence := "In " + text.Safe(f.Path) + ", " + text.Safe(f.Why) + "."
		if f.Unread {
			sentence = "The rules in " + text.Safe(f.Path) + " cannot be read: " + text.Safe(f.Why) + ". Until they can, every new file in that directory is ignored, and stays on this device."
			if s.Safe && s.Ignored > 0 {
				s.Safe, s.Verdict = false, "Not sure: "+sentence
			}
		}
		s.BadRules, s.Problems = append(s.BadRules, f.Path), append(s.Problems, sentence)
	}
	if len(r.Uncovered) > 0 {
		s.Notes = append(s.Notes, "No rule covers "+someFiles(r.Uncovered, "ignored file")+" any more. What was ignored stays on this device alone until you run `lockbox unignore PATH`.")
	}
	if len(r.Covered) > 0 {
		s.Notes = append(s.Notes, "An ignore rule matches "+someFiles(r.Covered, "synced file")+
			", but what was synced stays so. To ignore such a file, move it out of the folder and back, which deletes it from the other devices.")
	}
	if r.Partial {
		s.Notes = append(s.Notes, "The folder is still being compared with its ignore rules.")
	}
}

// someFiles counts paths, and names the first.
func someFiles(paths []string, noun string) string {
	const named = 10
	count, names := text.Count(len(paths), noun), strings.Join(paths[:min(len(paths), named)], ", ")
	if len(paths) >= ignored.MaxListed {
		count = "at least " + count
	}
	if len(paths) > named {
		names += ", …"
	}
	return count + " (" + text.Safe(names) + ")"
}

// Unignore syncs the ignored files at and under a path that no rule covers.
func (c Changer) Unignore(ctx context.Context, path string) (Change, error) {
	return c.write(ctx, http.MethodPost, at("unignore", path), nil, nil)
}

func (s *writer) unignore(r *http.Request) (written, error) {
	result, covered, err := s.files.Unignore(r.Context(), r.PathValue("path"))
	return written{Result: result, covered: covered}, err
}
