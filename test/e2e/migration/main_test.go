//go:build linux

package migration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"lockbox/internal/front/api"
	_ "lockbox/internal/front/cli" // so that a change to the program reruns the tests
	"lockbox/internal/rules/folder"
	"lockbox/test/proctest"
)

var (
	format1 = flag.String("format1", os.Getenv("LOCKBOX_FORMAT1"), "the program that released format 1")
	seeds   = flag.Int("seeds", 2, "with -format1: how many circles to make from random steps")
	freeze  = flag.String("freeze", "", "with -format1: write the homes to this archive")
)

const (
	archive = "../testdata/formats/1-apart.tgz"
	// keepHistory stops the archive's history from expiring as the years pass.
	keepHistory = "--history-days=36500"
)

var retention = folder.Retention{Age: 36500 * 24 * time.Hour}

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func shell(t *testing.T, command ...string) {
	t.Helper()
	if out, err := exec.CommandContext(context.Background(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", command, err, out)
	}
}

// facts is what the old program said of the homes that it wrote.
type facts struct {
	Addrs  map[string]string
	Phrase string
	// Views has what each home showed alone, and under "merged" what all showed once
	// they had met.
	Views map[string]view
}

// A view describes each path of a folder, and each version in its history.
type view struct {
	Entries map[string]string
	History map[string][]string
}

func digest(s string) string {
	if len(s) > 40 || !utf8.ValidString(s) {
		return fmt.Sprintf("%x", sha256.Sum256([]byte(s)))[:16]
	}
	return s
}

func list(n *node) (entries []api.Entry) {
	n.JSON(&entries, "ls", "-R")
	return entries
}

// look describes a running device's folder, and the history of its files and of gone.
func look(n *node, gone ...string) view {
	v := view{map[string]string{}, map[string][]string{}}
	for _, e := range list(n) {
		v.Entries[e.Path] = fmt.Sprintf("%s %o", e.Type, e.Mode)
		if e.Type != "dir" {
			v.Entries[e.Path] += fmt.Sprintf(" %s by %s at %d, of %q, to %q", e.Version, e.Device, e.MTime.UnixNano(), e.ConflictOf, e.Target)
		}
		if e.Type == "file" {
			v.Entries[e.Path] += ": " + digest(n.Cat(e.Path))
			gone = append(gone, e.Path)
		}
	}
	for _, path := range gone {
		var history []api.Revision
		if r := n.Try(nil, "--json", "history", path); r.Status != 0 || json.Unmarshal([]byte(r.Stdout), &history) != nil || v.History[path] != nil {
			continue
		}
		for _, r := range history {
			if r.Type == "file" {
				v.History[path] = append(v.History[path], r.Version+" by "+r.Device+": "+digest(n.Run("cat", path, "--version", r.Version)))
			} else if r.Type == "deleted" && r.Current && slices.Contains(deleted, path) {
				v.History[path] = append(v.History[path], r.Version+" by "+r.Device+": deleted")
			}
		}
	}
	return v
}

// wantView checks that a folder is as described, and has at least that history.
func wantView(t *testing.T, n *node, want view) {
	t.Helper()
	got := look(n, slices.Collect(maps.Keys(want.History))...)
	wantSame(t, n.Name, got.Entries, want.Entries)
	for path, versions := range want.History {
		for _, v := range versions {
			if !slices.Contains(got.History[path], v) {
				t.Errorf("%s: the history of %s lacks %s: it has %q", n.Name, path, v, got.History[path])
			}
		}
	}
}

func wantSame(t *testing.T, who string, got, want map[string]string) {
	t.Helper()
	for path := range got {
		if _, ok := want[path]; !ok {
			t.Errorf("%s has %s, and should not: %s", who, path, got[path])
		}
	}
	for path := range want {
		if got[path] != want[path] {
			t.Errorf("%s has %s as %q, want %q", who, path, got[path], want[path])
		}
	}
	if len(want) == 0 {
		t.Errorf("nothing is expected of %s", who)
	}
}

// contents maps the path of each file to its bytes, and of all else to its type.
func contents(n *node) map[string]string {
	files := map[string]string{}
	for _, e := range list(n) {
		if files[e.Path] = e.Type; e.Type == "file" {
			files[e.Path] = digest(n.Cat(e.Path))
		}
	}
	return files
}

// contents is the same for a view.
func (v view) contents() map[string]string {
	files := map[string]string{}
	for path, entry := range v.Entries {
		if files[path], _, _ = strings.Cut(entry, " "); files[path] == "file" {
			_, files[path], _ = strings.Cut(entry, `": `)
		}
	}
	return files
}

// homes is a copy of the homes, with addresses of its own.
type homes struct {
	*proctest.World
	facts
	t     *testing.T
	nodes map[string]*node
}

// freezeHomes writes stopped homes to the archive that -freeze names.
func freezeHomes(t *testing.T, w *proctest.World, phrase string, nodes []*node) {
	t.Helper()
	f := facts{Addrs: map[string]string{}, Phrase: phrase}
	for _, n := range nodes {
		f.Addrs[n.Name] = n.Addr
		must(t, os.Truncate(n.Home+"/store/reserve", 0))
	}
	encoded, err := json.MarshalIndent(f, "", " ")
	must(t, err)
	w.WriteFile("facts.json", string(encoded))
	shell(t, append([]string{"tar", "-czf", *freeze, "--owner=0", "--group=0", "-C", w.Dir, "unlock", "facts.json"}, slices.Sorted(maps.Keys(f.Addrs))...)...)
}

func thaw(t *testing.T, archive string) *homes {
	t.Helper()
	h := &homes{World: proctest.New(t), t: t, nodes: map[string]*node{}}
	shell(t, "tar", "-xzf", archive, "--no-same-owner", "-C", h.Dir)
	must(t, json.Unmarshal(h.ReadFile("facts.json"), &h.facts))
	moved, now := []string{}, map[string]string{}
	for name, addr := range h.Addrs {
		n := h.Node(name)
		if now[addr] == "" {
			now[addr], moved = n.Addr, append(moved, addr, n.Addr)
		}
		n.Addr, n.Serve, h.nodes[name] = now[addr], append(n.Serve, keepHistory), n
	}
	for name := range h.Addrs {
		if book, err := os.ReadFile(h.Path(name + "/peers.json")); err == nil {
			h.WriteFile(name+"/peers.json", strings.NewReplacer(moved...).Replace(string(book)))
		}
	}
	return h
}

// up starts some devices, and waits until they have the same.
func (h *homes) up(names ...string) (nodes []*node) {
	h.t.Helper()
	for _, name := range names {
		h.nodes[name].Up()
		nodes = append(nodes, h.nodes[name])
	}
	h.settle(nodes...)
	return nodes
}

func (h *homes) settle(nodes ...*node) {
	h.t.Helper()
	for _, n := range nodes {
		n.Await("has started", func(s api.Status) bool { return s.State == "member" })
		n.ID = n.Status().Device
	}
	if len(nodes) > 1 {
		h.Settle(nodes...)
	}
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.Stop()
	}
}

// locally runs a command that changes the folder, without waiting for others.
func locally(n *node, args ...string) { n.Run(append(args, "--wait=saved")...) }
