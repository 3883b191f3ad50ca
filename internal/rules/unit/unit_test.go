package unit

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestKindOf(t *testing.T) {
	for listing, want := range map[string]Kind{
		".git": git, "r HEAD objects/ refs/": git, "r HEAD/ objects/ refs/": None, "r.git": None, ".hg": mercurial,
		"db CURRENT MANIFEST-000002": levelDB, "db CURRENT": None, "b config data/ hints.7": borg, "site config data/ index.html": None,
		"Notes.rtfd": bundle, ".app": None, "any .lockboxunit": marked,
	} {
		names := strings.Fields(listing)
		got := KindOf(names[0], func(m Marker) bool {
			return slices.ContainsFunc(names[1:], func(name string) bool { return m.Matches(strings.CutSuffix(name, "/")) })
		})
		if got != want {
			t.Errorf("%q is of kind %d, want %d", listing, got, want)
		}
	}
}

func TestUse(t *testing.T) {
	lock, scratch, look, owned := Use{Scratch: true, Lock: true, Owned: true}, Use{Scratch: true, Owned: true}, Use{Look: true, Owned: true}, Use{Owned: true}
	for kind, uses := range map[Kind]map[string]Use{
		git: {
			"index.lock": lock, "modules/a/b/refs/heads/x.lock": lock, "worktrees/w/COMMIT_EDITMSG": scratch, "index": look,
			"refs/heads/index": owned, "modules/m/refs/heads/FETCH_HEAD": owned, "config": {}, "checkout/Cargo.lock": {},
			"worktrees/w/Cargo.lock": owned, "modules/m/yarn.lock": owned, "worktrees/w/index.lock": lock, "worktrees/w/HEAD.lock": lock,
			"modules/m/config.lock": lock, "modules/m/packed-refs.lock": lock, "worktrees/w/next-index-7.lock": lock,
		},
		mercurial: {"wlock": lock, "cache/tags2": scratch, ".dirstate-x1~": scratch, "dirstate": look, "store/data/cache/a.i": owned, "hgrc": {}},
		levelDB:   {"LOG.old": scratch, "000003.ldb": owned, "000003.log": {Owned: true, Log: true}},
		marked:    {"index.lock": {}},
		200:       {"index": {}},
	} {
		for path, want := range uses {
			if got := kind.Use(path); got != want {
				t.Errorf("%s in kind %d is %+v, want %+v", path, kind, got, want)
			}
		}
	}
}

// Devices change directories and copy them, and no two states of one directory are by one device and
// apart. A short Line must then say what the whole tree of states does.
func TestLinesAgreeWithTheTreeOfStates(t *testing.T) {
	type state struct {
		line   Line
		parent *state
	}
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		all := []*state{{}}
		tips := map[[16]byte]*state{{}: all[0]}
		for range 120 {
			dir := [16]byte{byte(r.IntN(len(tips)))}
			if r.IntN(12) == 0 {
				tips[[16]byte{byte(len(tips))}] = tips[dir]
			}
			writer := Writer([32]byte{byte(r.IntN(1 + int(seed%12)))}, dir)
			tips[dir] = &state{tips[dir].line.Next(writer, [6]byte{byte(1 + r.IntN(5))}), tips[dir]}
			all = append(all, tips[dir])
		}
		for _, later := range all {
			for _, earlier := range all {
				want := false
				for s := later; s != nil; s = s.parent {
					want = want || s == earlier
				}
				proved, included := later.line.Proves(earlier.line), later.line.Includes(earlier.line)
				if proved && !want || want && !included || len(later.line) < maxRuns && proved != want || len(later.line) > maxRuns {
					t.Fatalf("seed %d: %v after %v is %v, and not %v and %v", seed, later.line, earlier.line, want, proved, included)
				}
			}
		}
	}
}

func TestARestoredDiskForks(t *testing.T) {
	writer := [4]byte{1}
	backup := Line{}.Next(writer, [6]byte{1})
	synced := backup.Next(writer, [6]byte{1})
	restored := backup.Next(writer, [6]byte{2}).Next(writer, [6]byte{2})
	if got := Judge(&Stamp{Line: restored}, synced, false); got != Fork {
		t.Errorf("the verdict is %d", got)
	}
}

func TestASharedChangeIsFoundAfterItsRunHasLostItsName(t *testing.T) {
	for _, writers := range []int{1, 3, 2 * maxRuns} {
		shown := Line{}.Next([4]byte{1}, [6]byte{1})
		skipped := shown.Next([4]byte{1}, [6]byte{1})
		branch, apart := skipped.Next([4]byte{99}, [6]byte{1}), shown.Next([4]byte{99}, [6]byte{2})
		later := skipped
		for i := range 2 * maxRuns {
			later = later.Next([4]byte{byte(1 + i%writers)}, [6]byte{byte(2 + i)})
			if !branch.SharesBeyond(later, shown) || !later.SharesBeyond(branch, shown) {
				t.Fatalf("%v shares nothing with %v", later, branch)
			}
			if len(later) < maxRuns && apart.SharesBeyond(later, shown) {
				t.Fatalf("%v shares a change with %v", later, apart)
			}
		}
	}
}

func FuzzParseStamp(f *testing.F) {
	f.Add((&Stamp{Unit: [16]byte{1}, Role: Look, Line: Line{{Last: 7}}, Family: [8]byte{2}, Copies: 1, Size: 9}).Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if s, ok := ParseStamp(text); ok && s.Encode() != text {
			t.Errorf("%x is encoded as %x", text, s.Encode())
		}
	})
}

func TestWorkApartForksHoweverManyHaveWrittenSince(t *testing.T) {
	others := Line{}.Next([4]byte{1}, [6]byte{1})
	apart := others.Next([4]byte{1}, [6]byte{2})
	for i := range byte(2 * maxRuns) {
		others = others.Next([4]byte{2, i}, [6]byte{1})
		if Judge(&Stamp{Line: apart}, others, false) != Fork || Judge(&Stamp{Line: others}, apart, false) != Fork {
			t.Fatalf("the sides merge after %d writers", 1+i)
		}
	}
}
