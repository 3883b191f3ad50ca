//go:build linux

package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// testdata/formats has homes written by each release that fixed a format. Every
// later release must open them all, so an archive is never changed or removed.
var freeze = flag.String("freeze", "", "write the homes of a new format to this archive")

// frozen is what the release that wrote an archive said of it.
type frozen struct {
	Addrs  map[string]string
	Phrase string
	Folder folderFacts
	Fleet  fleetFacts
}

type folderFacts struct {
	Epoch, Digest string
	Tree          map[string]string
	Conflicts     map[string]string
	// History has the digest of every kept version of notes.txt, newest first.
	History []string
}

type fleetFacts struct {
	Devices   []struct{ User, ID, Name, State string }
	Evictions []struct{ User, Device, State string }
}

// keepHistory stops the archives' history from expiring as the years pass.
const keepHistory = "--history-days=36500"

func readFolder(t *testing.T, n *node) folderFacts {
	t.Helper()
	status := n.Status()
	facts := folderFacts{Epoch: status.Epoch, Digest: status.RecipientDigest, Tree: n.Tree("/"), Conflicts: map[string]string{}}
	for _, e := range list(t, n) {
		if e.ConflictOf != "" {
			facts.Conflicts[e.Path] = e.ConflictOf
		}
	}
	var history []api.Revision
	n.JSON(&history, "history", "notes.txt")
	for _, revision := range history {
		facts.History = append(facts.History, fmt.Sprintf("%x", sha256.Sum256([]byte(n.Run("cat", "notes.txt", "--version", revision.Version)))))
	}
	return facts
}

func readFleet(admin *node) (facts fleetFacts) {
	admin.JSON(&facts.Devices, "admin", "devices")
	admin.JSON(&facts.Evictions, "admin", "evictions")
	return facts
}

func TestFreezeAFormat(t *testing.T) {
	if *freeze == "" {
		t.Skip("only with -freeze")
	}
	w := proctest.New(t)
	org := w.Org(1)
	devices := org.Circle("user", "desktop", "server", "lost")
	a, b, lost := devices[0], devices[1], devices[2]

	tree := w.MakeTree("tree", 20, 300)
	must(t, os.Symlink("../notes.txt", filepath.Join(tree, "link")))
	must(t, os.Mkdir(filepath.Join(tree, "empty"), 0o700))
	must(t, os.WriteFile(filepath.Join(tree, "script"), []byte("#!/bin/sh\n"), 0o755))
	a.Run("put", tree, "tree")
	a.Put("large", proctest.Random(200<<10))
	a.Put("draft", "to be renamed")
	a.Put("gone", "to be deleted")
	for i, n := range []*node{a, a, b, lost} {
		w.Settle(devices...)
		n.Put("notes.txt", fmt.Sprint("version ", i))
	}
	b.Run("mv", "draft", "tree/final")
	b.Run("rm", "gone")
	b.Run("mv", "tree", "moved")
	w.Settle(devices...)
	org.Admin.Run("admin", "evict", "user", "lost", "--yes", "--wait")
	lost.Await("knows", evicted)
	lost.Stop()
	org.Hubs[0].Stop() // Its depot would bring the first save to the second device.
	apart(w, a, b, func() { a.Save("both.txt", "from the desktop") }, func() { b.Save("both.txt", "from the server") })
	org.Hubs[0].Up()

	facts := frozen{Addrs: map[string]string{}, Phrase: a.Phrase, Folder: readFolder(t, a), Fleet: readFleet(org.Admin)}
	members := []string{"unlock", "admin", "hub1.config", "frozen.json"}
	for _, n := range []*node{a, b, org.Hubs[0]} {
		n.Stop()
		facts.Addrs[n.Name], members = n.Addr, append(members, n.Name)
	}
	encoded, err := json.MarshalIndent(facts, "", "  ")
	must(t, err)
	w.WriteFile("frozen.json", string(encoded))
	shell(t, append([]string{"tar", "-czf", *freeze, "--owner=0", "--group=0", "-C", w.Dir, "lost"}, members...)...)
}

func thaw(t *testing.T, archive string) (*proctest.World, frozen, func(name string) *node) {
	w := proctest.New(t)
	shell(t, "tar", "-xzf", archive, "--no-same-owner", "-C", w.Dir)
	var facts frozen
	must(t, json.Unmarshal(w.ReadFile("frozen.json"), &facts))
	return w, facts, func(name string) *node {
		n := w.Node(name)
		if addr, ok := facts.Addrs[name]; ok {
			n.Addr = addr
		}
		return n
	}
}

func TestHomesOfEveryFormatOpenWhole(t *testing.T) {
	archives, _ := filepath.Glob("testdata/formats/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, archive := range archives {
		w, want, open := thaw(t, archive)
		if len(want.Folder.Conflicts) == 0 || len(want.Folder.History) < 4 || len(want.Fleet.Evictions) == 0 {
			t.Fatalf("%s lacks a conflict, history or an eviction: %+v", archive, want)
		}
		// Each home is opened alone, so that none can be refilled from another.
		a, b, hub, admin := open("desktop"), open("server"), open("hub1"), open("admin")
		for _, n := range []*node{a, b} {
			n.Up(keepHistory)
			var report api.Verification
			if n.JSON(&report, "verify"); report.Checked == 0 || report.Damaged+report.StaleEnvelopes > 0 {
				t.Fatalf("%s: verify on %s gives %+v", archive, n.Name, report)
			}
			if got := readFolder(t, n); !reflect.DeepEqual(got, want.Folder) {
				t.Fatalf("%s: %s has\n%+v, want\n%+v", archive, n.Name, got, want.Folder)
			}
			n.Stop()
		}
		lost := open("lost")
		if lost.Run("export", w.Path("exported")); string(w.ReadFile("exported/notes.txt")) != "version 3" {
			t.Fatalf("%s: the evicted home does not give up its files", archive)
		}
		hub.RunHub(w.Path("hub1.config"))
		w.Eventually("the hub has its fleet", func() error {
			admin.Try(nil, "admin", "hubs", "vouch", "--yes") // A hub of format 4 can tell that its home is a copy.
			if got := readFleet(admin); !reflect.DeepEqual(got, want.Fleet) {
				return fmt.Errorf("it has %+v, want %+v", got, want.Fleet)
			}
			return nil
		})

		// The keys and the phrase still work together.
		a.Up(keepHistory)
		b.Up(keepHistory)
		a.UsePhrase(want.Phrase)
		added := w.Node("added")
		added.Join(a)
		added.Up(keepHistory)
		admin.Run("admin", "evict", "user", "server", "--yes", "--wait")
		w.Settle(a, added)
		wantTree(t, added.Tree("/"), want.Folder.Tree)
		for _, n := range []*node{a, b, added, hub} {
			n.Stop()
		}
	}
}

func TestNewerHomesAreRefusedAndLeftAlone(t *testing.T) {
	// bump raises the format that follows a file's magic bytes.
	bump := func(pattern string, offset int) func(string) {
		return func(home string) {
			names, _ := filepath.Glob(filepath.Join(home, pattern))
			if len(names) == 0 {
				t.Fatalf("nothing matches %s", pattern)
			}
			data, err := os.ReadFile(names[0])
			must(t, err)
			data[offset]++
			must(t, os.WriteFile(names[0], data, 0o600))
		}
	}
	for _, c := range []struct {
		node    string
		upgrade func(home string)
		command []string
	}{
		{"desktop", func(home string) { must(t, os.Rename(home+"/store/format-1", home+"/store/format-5")) }, []string{"up", "--no-lan"}},
		{"desktop", bump("identity/keys", len("LBXSEAL")), []string{"up", "--no-lan"}},
		{"admin", bump("admin-keys", len("LBXSEAL")), []string{"admin", "devices"}},
		{"hub1", bump("*/*", len("LBXHUB\n")), []string{"hub", "--config", "CONFIG"}},
	} {
		w, _, open := thaw(t, "testdata/formats/1.tar.gz")
		n := open(c.node)
		c.upgrade(n.Home)
		disk := func() map[string]string {
			files := map[string]string{}
			n.ReadDisk(func(path string, data []byte) { files[path] = string(data) })
			return files
		}
		before, command := disk(), slices.Clone(c.command)
		command[len(command)-1] = strings.Replace(command[len(command)-1], "CONFIG", w.Path("hub1.config"), 1)
		wantFailure(t, n.Try(nil, command...), 1, "newer")
		if !maps.Equal(disk(), before) {
			t.Errorf("%v changed a newer home of %s", command, c.node)
		}
	}
}
