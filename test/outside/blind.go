package outside

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lockbox/test/trace"
)

// The other clients read a file before they change it, which fetches it. Those here do
// not, so on a device with a small cache they change files that are elsewhere. They cannot
// know what a file held. Instead each write adds a mark, and nothing ever removes one.
const (
	blindDir = canary + "-blind"
	// Files that stay are also rewritten, and those that roam are also renamed.
	// Those that spread are rewritten and linked. Those
	// that stray are renamed and linked.
	stays, roams, spreads, strays = "stays", "roams", "spreads", "strays"
	blindFiles                    = 2         // of each kind
	blindSize                     = 300 << 10 // several chunks, so that an edit leaves some as they were
	markSize                      = len(canary + "-mark-000000")
)

var markPattern = regexp.MustCompile(canary + `-mark-\d{6}`)

func (c *client) createBlindFiles() {
	for _, kind := range []string{stays, roams, spreads, strays} {
		for i := range blindFiles {
			path := fmt.Sprintf("%s/%s-%d", blindDir, kind, i)
			if a := c.m.request(http.MethodPut, "files/"+path, "wait=saved", "", c.content(path, blindSize)); a.outcome != trace.OK {
				c.r.t.Fatalf("cannot save %s: %s", path, a.detail)
			}
		}
	}
}

// writeBlindly makes one change to a file that it has only seen listed.
func (c *client) writeBlindly() {
	names := strings.Split(string(c.m.shell(nil, `exec ls "$1"`, blindDir).body), "\n")
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" || strings.Contains(name, "conflict") }); len(names) == 0 {
		return
	}
	path, n := blindDir+"/"+pick(c.rng, names), int(c.r.marks.Add(1))
	kind, _, _ := strings.Cut(path[len(blindDir)+1:], "-")
	fresh := fmt.Sprintf("%s/%s-named-%d", blindDir, kind, n)
	// In earlier releases an edit does not always follow a rename, and a file in conflict takes no link.
	mixed := c.r.From != "" && c.r.round <= 1
	// Each name is a file, so there are few.
	kin := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, kind) })
	mayLink := len(kin) < 3*blindFiles
	c.start = c.r.now()
	switch dice := c.rng.IntN(8); {
	case dice < 5:
		// Each mark has a place of its own, and the places are spread over the file.
		mark, where := fmt.Sprintf("%s-mark-%06d", canary, n), "oflag=append"
		if places := blindSize / markSize; dice < 2 && n < places {
			where = "seek=" + strconv.Itoa(n*1009%places)
		}
		a := c.m.shell([]byte(mark), `exec dd of="$1" bs="$2" "$3" iflag=fullblock conv=nocreat,notrunc,fsync status=none`, path, strconv.Itoa(markSize), where)
		c.noteBlind(&c.r.trace.Marks, a, trace.Change{New: trace.Item{Path: path, Sum: mark}})
	case kind == stays || mixed || kind == spreads && (dice < 7 || !mayLink):
		c.rewrite(path)
	case dice < 7 || !mayLink || kind == roams:
		a := c.m.shell(nil, `mv "$1" "$2"; sync "${1%/*}"`, path, fresh)
		c.noteBlind(&c.r.trace.Namings, a, trace.Change{Old: trace.Item{Path: path}, New: trace.Item{Path: fresh}})
	default:
		a := c.m.shell(nil, `ln "$1" "$2"; sync "${1%/*}"`, path, fresh)
		c.noteBlind(&c.r.trace.Namings, a, trace.Change{New: trace.Item{Path: fresh}, Linked: path})
	}
}

func (c *client) noteBlind(list *[]trace.Change, a answer, change trace.Change) {
	if a.outcome == trace.OK {
		a.outcome = trace.Saved
	}
	change.Call = c.call("mount", a)
	note(c.r, list, change)
}

// rewrite replaces all of a file but its marks, and purges what it was. An edit that still
// needed the old bytes then has to do without this device's.
func (c *client) rewrite(path string) {
	old := c.m.request(http.MethodGet, "files/"+path, "", "", nil)
	if old.outcome != trace.OK {
		return
	}
	content := c.content(c.token(), len(old.body))[:len(old.body)]
	for _, at := range markPattern.FindAllIndex(old.body, -1) {
		copy(content[at[0]:], old.body[at[0]:at[1]])
	}
	if c.m.request(http.MethodPut, "files/"+path, waiting("synced"), old.etag, content).outcome == trace.OK {
		c.start = c.r.now()
		a := c.m.request(http.MethodPost, "purge/"+path, "", "", nil)
		note(c.r, &c.r.trace.Purges, trace.Change{Call: c.call("api", a), Old: trace.Item{Path: path}})
	}
}

// auditBlindFiles notes the marks that a member's files have, conflict copies included.
func (r *run) auditBlindFiles(a *trace.Audit, m *machine) {
	a.MarksAt = map[string][]string{}
	for _, f := range a.Views[0].Files {
		if !strings.HasPrefix(f.Path, blindDir) {
			continue
		}
		marks := markPattern.FindAllString(m.Run("cat", f.Name), -1)
		a.Marks, a.MarksAt[f.Path] = append(a.Marks, marks...), append(a.MarksAt[f.Path], marks...)
	}
	a.Marks = slices.Compact(slices.Sorted(slices.Values(a.Marks)))
}
