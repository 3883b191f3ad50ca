package ignored

import (
	"path"
	"strings"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/ignore"
)

// originals is Rules.Originals, and knows one more kind of name. If NAME~ is taken, vim
// changes the last letter: .enz~ is then a backup of .env.
func (s *Store) originals(name string) []string {
	const tried = 64
	if ignore.Originals(name) == nil {
		return nil
	}
	all := s.rules.in(parentOf(name)).Originals(name)
	if base := path.Base(name); all != nil && len(base) > 1 && strings.HasSuffix(base, "~") && s.Private() != nil {
		stem := base[:len(base)-2]
		_ = s.sides.viewOf(Private, func(t *folder.Tree) error { // The write reports a failure.
			if dir, _ := t.Lookup(parentOf(name)); dir.IsDir() {
				for _, other := range t.At(dir.Dir).FileNames(stem, tried) {
					if len(other) == len(base) && strings.HasPrefix(other, stem) && strings.HasSuffix(other, "~") {
						all = append(all, path.Join(parentOf(name), other[:len(other)-1]))
					}
				}
			}
			return nil
		})
	}
	return all
}

// sideOfAny returns the side for a working copy of one of some files: the side that the file
// is on or has just left, or else the one that the rules would put it on. An ignored one counts first.
func (s *Store) sideOfAny(originals []string, rules ruling) (_ Side, known bool) {
	for _, name := range originals {
		at, _ := s.sides.find(folder.DirID{}, name) // A bad path has no file.
		on, ok := at.holder(), exists(at.shown())
		if at.shown().IsDir() {
			continue
		} else if !ok {
			on, ok = s.vacancies.at(name)
		}
		if !ok && rules.Rules.Cover(name, false) || on == Private {
			return Private, true
		}
		known = known || ok
	}
	return Shared, known
}

// covers reports whether rules cover an entry, or the file that it is a working copy of, or whether it is litter.
func (s *Store) covers(rules ruling, name string, isDir bool) bool {
	return s.rulesCover(rules, name, isDir) || s.sides.isLitter(rules.Rules, name, isDir)
}

func (s *Store) rulesCover(rules ruling, name string, isDir bool) bool {
	return rules.Cover(name, isDir) || !isDir && s.sides.coversOriginal(rules.Rules, s.originals(name))
}

func (s *Store) covered(name string, isDir bool) bool {
	return s.covers(s.rules.in(parentOf(name)), name, isDir)
}

// coversOriginal reports whether rules cover one of some files that is not synced.
func (s *sides) coversOriginal(rules ignore.Rules, originals []string) bool {
	for _, name := range originals {
		if rules.Cover(name, false) {
			if at, _ := s.find(folder.DirID{}, name); !exists(&at.shared) && !at.private.IsDir() {
				return true
			}
		}
	}
	return false
}
