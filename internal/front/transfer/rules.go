package transfer

import (
	"bytes"
	"path"
	"slices"

	"lockbox/internal/rules/ignore"
)

// localRules are a local tree's ignore rules in one directory. The folder may have lost them, as when another
// device has deleted their directory, so each item says whether they cover it. Nil stands for none.
type localRules struct {
	outer  *localRules
	levels []ignore.Level
	rules  ignore.Rules
}

// with adds the rules file of a directory.
func (r *localRules) with(dir string, file *Item) *localRules {
	var data bytes.Buffer
	if file.Err == nil && file.Size <= ignore.MaxSize {
		_, _ = file.copyTo(&data) // Its save meets any failure.
	}
	text, _, err := ignore.Decode(data.Bytes())
	if err != nil || len(text) == 0 {
		return r
	}
	levels := []ignore.Level{{Dir: path.Clean("/" + dir)[1:], Texts: [][]byte{text}}}
	if r != nil {
		levels = slices.Concat(r.levels, levels)
	}
	return &localRules{r, levels, ignore.Compile(levels)}
}

// covering returns the path of the rules file by which an entry is ignored, or "".
func (r *localRules) covering(name string, isDir bool) (file string) {
	matchesFile := func(original string) bool { return r.rules.Match(original, false) }
	for ; r != nil; r = r.outer {
		if !r.rules.Match(name, isDir) && (isDir || !slices.ContainsFunc(r.rules.Originals(name), matchesFile)) {
			break
		}
		file = path.Join(r.levels[len(r.levels)-1].Dir, ignore.FileName)
	}
	return file
}
