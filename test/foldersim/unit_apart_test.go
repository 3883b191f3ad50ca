package foldersim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// command runs one of mkdir, put, mv, rm and hide, which is chmod 600, and waits until it is saved.
func (s *schedule) command(d *device, words ...string) error {
	return s.call(func() (err error) {
		var res files.Result
		switch words[0] {
		case "mkdir":
			res, err = d.files.Mkdir(s.ctx, words[1], files.Attrs{}, true)
		case "put":
			res, err = d.files.Put(s.ctx, words[1], strings.NewReader(strings.Join(words[2:], " ")), files.PutOptions{})
		case "mv":
			res, err = d.files.Rename(s.ctx, words[1], words[2], files.RenameOptions{})
		case "stage", "look":
			res, err = writeIndex(s.ctx, d.files, words[1], gitIndex(100+len(words[2]), words[0][0]))
		case "hide":
			res, err = d.files.SetAttrs(s.ctx, words[1], files.Attrs{Mode: new(uint32(0o600))})
		case "rm":
			res, err = d.files.Remove(s.ctx, words[1], true)
		default:
			err = fmt.Errorf("%q is no command", words[0])
		}
		if s.note("%s: %v: %v", d.name, words, err); err == nil {
			_, err = d.files.Wait(s.ctx, res, replica.Saved, 0)
		}
		return err
	}, s.step)
}

// script runs commands that are separated by semicolons.
func (s *schedule) script(d *device, text string) {
	for line := range strings.SplitSeq(text, ";") {
		s.check(s.command(d, strings.Fields(line)...))
	}
}

// texts has the bytes of each file by its path, and a slash for each directory.
func (s *schedule) texts(d *device) map[string]string {
	all := map[string]string{}
	s.check(s.call(func() error {
		return d.files.Walk(s.ctx, "", true, func(e files.Entry, _ files.Presence) error {
			if all[e.Path] = "/"; e.IsDir() {
				return nil
			}
			f, err := d.files.Open(s.ctx, e.Path)
			if err != nil {
				return err
			}
			defer f.Close()
			data, err := io.ReadAll(io.NewSectionReader(f, 0, f.Size()))
			all[e.Path] = string(data)
			return err
		})
	}, s.step))
	return all
}

// sidesAt describes, in order, the directory at a path and each of its conflict copies.
func sidesAt(all map[string]string, at string) (sides []string) {
	names := slices.Sorted(maps.Keys(all))
	for _, top := range names {
		before, rest, _ := strings.Cut(path.Base(top), " (conflict")
		if _, after, _ := strings.Cut(rest, ")"); path.Join(path.Dir(top), before+after) != at {
			continue
		}
		var side []string
		for _, name := range names {
			if inside, ok := strings.CutPrefix(name, top+"/"); ok && all[name] != "/" {
				side = append(side, inside+"="+all[name])
			}
		}
		sides = append(sides, strings.Join(side, " "))
	}
	slices.Sort(sides)
	return sides
}

// agree lets all meet, and returns what they then have.
func (s *schedule) agree() map[string]string {
	for range 3 {
		s.connectAll()
		s.idle(15 * time.Second)
	}
	(&unitSchedule{schedule: s}).judge(s.devices...)
	return s.texts(s.devices[0])
}

func (s *schedule) wantSides(all map[string]string, at string, want ...string) {
	if slices.Sort(want); !slices.Equal(sidesAt(all, at), want) {
		s.fail("the sides of %s are %q, and not %q, in %q", at, sidesAt(all, at), want, all)
	}
}

// apartScene has a and b run a script each while they are apart. A third device has only what came first.
func apartScene(t *testing.T, first, onA, onB string, then func(s *schedule, a, b, c *device)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{world: newWorldOf(t, seed, 3, withHistory), ctx: t.Context()}
				defer s.end()
				a, b := s.devices[0], s.devices[1]
				s.settle()
				s.script(a, first)
				s.settle()
				s.isolate(a)
				s.isolate(b)
				s.script(a, onA)
				s.script(b, onB)
				then(s, a, b, s.devices[2])
			})
		})
	}
}

func TestWorkApartLeavesWholeSides(t *testing.T) {
	const repository = "mkdir p/.git; put p/.git/HEAD 0; put p/.git/index 0; put p/.git/refs/main 0"
	for name, c := range map[string]struct {
		first, onA, onB, at string
		want                []string
	}{
		"moved into a unit and back": {
			repository + "; put n.scriv/text", "mv p n.scriv/p; mv n.scriv/p p", "put p/.git/packed-refs b; rm p/.git/refs/main",
			"p/.git", []string{"HEAD=0 index=0 refs/main=0", "HEAD=0 index=0 packed-refs=b"},
		},
		"each made in one change": {
			"put other", "put n.app/a a", "put n.app/b b",
			"n.app", []string{"a=a", "b=b"},
		},
		"deleted, the marker first": {
			repository + "; put p/.lockboxunit", "rm p/.lockboxunit; rm p/.git; rm p", "put p/notes b",
			"p", []string{".git/HEAD=0 .git/index=0 .git/refs/main=0 .lockboxunit= notes=b"},
		},
		"marked and deleted": {
			repository + "; put p/f 0", "put p/.lockboxunit; rm p", "put p/f b; put p/.git/new b",
			"p", []string{".git/HEAD=0 .git/index=0 .git/new=b .git/refs/main=0 f=b"},
		},
		"marked and deleted file by file": {
			repository, "put p/.lockboxunit; rm p/.git/HEAD; rm p/.git; rm p/.lockboxunit; rm p", "put p/.git/new b",
			"p", []string{".git/HEAD=0 .git/index=0 .git/new=b .git/refs/main=0"},
		},
		"marked and moved into a unit": {
			repository + "; put n.scriv/text", "put p/.lockboxunit; mv p n.scriv/p", "put p/.git/new b",
			"p", []string{".git/HEAD=0 .git/index=0 .git/new=b .git/refs/main=0"},
		},
		"marked by one, and deleted by both": {
			repository, "put p/.lockboxunit; rm p", "rm p",
			"p", nil,
		},
		"only modes changed": {
			"put n.app/a; put n.app/b", "hide n.app/a", "hide n.app/b",
			"n.app", []string{"a= b=", "a= b="},
		},
		"a look with Git LFS": {
			repository + "; mkdir p/.git/lfs/tmp", "put p/.git/refs/main a", "put p/.git/lfs/tmp/1; rm p/.git/lfs/tmp/1",
			"p/.git", []string{"HEAD=0 index=0 refs/main=a"},
		},
		"marked against a plain deletion": {
			"put p/f 0; put p/g 0", "put p/.lockboxunit", "rm p/g",
			"p", []string{".lockboxunit= f=0 g=0", "f=0"},
		},
		"unmarked": {
			"put p/.git/HEAD 0; put p/.lockboxunit", "rm p/.lockboxunit; put p/.git/a a", "put p/.git/b b",
			"p", []string{".git/HEAD=0 .git/a=a", ".git/HEAD=0 .git/b=b .lockboxunit="},
		},
		"its entries moved out": {
			"put p/HEAD 0; put p/objects/1 1; put p/refs/main 1", "mkdir q; mv p/HEAD q/HEAD; mv p/objects q/objects; mv p/refs q/refs; rm p", "put p/objects/2 2",
			"p", []string{"HEAD=0 objects/1=1 objects/2=2 refs/main=1"},
		},
		"its marker renamed and changed": {
			"put p/config 0; mkdir p/data", "put p/hints.txt 1; mv p/hints.txt p/tips; put p/tips 2; put p/config a", "put other",
			"p", []string{"config=a tips=2"},
		},
		"deleted against a look and a commit": {
			repository + "; stage p/.git 1", "look p/.git 1; put p/.git/index staged; put p/.git/refs/main a", "rm p",
			"p/.git", []string{"HEAD=0 index=staged refs/main=a"},
		},
		"deleted against a look": {
			repository + "; stage p/.git 1", "look p/.git 1", "rm p",
			"p", nil,
		},
		"an index of the same size, whose meaning is not known, against a commit": {
			repository, "put p/.git/index 1", "put p/.git/refs/main b",
			"p/.git", []string{"HEAD=0 index=0 refs/main=b", "HEAD=0 index=1 refs/main=0"},
		},
		"two such indexes": {
			repository, "put p/.git/index 1", "put p/.git/index 2",
			"p/.git", []string{"HEAD=0 index=1 refs/main=0", "HEAD=0 index=2 refs/main=0"},
		},
		"deleted by both, and made again by one": {
			repository, "rm p; mkdir p/.git; put p/.git/HEAD a", "rm p",
			"p/.git", []string{"HEAD=a"},
		},
		"a directory moved out of a deleted one": {
			"put o/junk; put o/p/1 1; put o/p/2 2; put o/p/d/3 3; put o/p/gone; rm o/p/gone", "mv o/p p; rm p/2", "rm o/p/1; rm o",
			"p", []string{"1=1 d/3=3"},
		},
		"a project moved, and deleted after a commit": {
			repository + "; put p/f 0", "mv p q", "put p/.git/new b; put p/.git/refs/main b; rm p",
			"q", []string{".git/HEAD=0 .git/index=0 .git/refs/main=0 f=0"},
		},
		"a unit renamed and deleted": {
			"put p/d/f 0; put p/.lockboxunit", "mv p q", "rm p/.lockboxunit; rm p",
			"q", []string{".lockboxunit= d/f=0"},
		},
		"a prune against a backup": {
			"mkdir r/keys; put r/data/1; put r/index/1; put r/snapshots/1; put r/config", "put r/snapshots/2", "rm r/snapshots/1; rm r/data/1",
			"r", []string{"config= data/1= index/1= snapshots/1= snapshots/2=", "config= index/1="},
		},
		"a directory moved out of a new unit": {
			"put p/d/old 0", "put p/.lockboxunit; put p/f a", "mv p/d d; put d/new b",
			"d", []string{"new=b old=0"},
		},
		"a unit moved out of a new unit": {
			"put p/f 0; put p/u/d/old 0; put p/u/.lockboxunit", "put p/.lockboxunit; put p/f a", "mv p/u u; put u/d/new b",
			"u", []string{".lockboxunit= d/new=b d/old=0"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			apartScene(t, c.first, c.onA, c.onB, func(s *schedule, _, _, _ *device) { s.wantSides(s.agree(), c.at, slices.Clone(c.want)...) })
		})
	}
}

func TestTheSideThatOneDeviceKeepsOutlivesAnothersDroppingIt(t *testing.T) {
	apartScene(t, "put n.app/f 0", "put n.app/a a", "put n.app/b b", func(s *schedule, a, b, _ *device) {
		all := s.agree()
		spare := slices.Sorted(maps.Keys(all))[0]
		want := "a=a f=0"
		if all[spare+"/b"] != "" {
			want = "b=b f=0"
		}
		s.isolate(a)
		s.script(a, "rm n.app")
		s.check(s.command(a, "mv", spare, "n.app"))
		s.check(s.command(b, "rm", spare))
		s.wantSides(s.agree(), "n.app", want)
	})
}

func TestAMoveIntoANewUnitHidesNothing(t *testing.T) {
	apartScene(t, "put p/f 0; put d/old 0", "put p/.lockboxunit; put d/old 1; put d/a 2", "mv d p/d; put p/d/b 3", func(s *schedule, _, _, _ *device) {
		all := s.agree()
		for _, text := range []string{"1", "2", "3"} {
			if !slices.Contains(slices.Collect(maps.Values(all)), text) {
				s.fail("%s is not in %q", text, all)
			}
		}
	})
}

func TestAMovedDirectoryIsRefilledOnlyOnce(t *testing.T) {
	apartScene(t, "put o/p/1 1; put o/p/2 2", "mv o/p p", "rm o", func(s *schedule, a, b, _ *device) {
		s.agree()
		s.script(b, "rm p/1")
		s.agree()
		s.cutPower(a)
		s.start(a)
		s.wantSides(s.agree(), "p", "2=2")
	})
}

func TestAMovedDirectoryIsRefilledBesideANewOneOfItsName(t *testing.T) {
	apartScene(t, "put o/p/1 old", "mv o/p p", "rm o; put p/1 new", func(s *schedule, _, _, _ *device) {
		if all := s.agree(); !slices.Equal(slices.Sorted(maps.Values(all)), []string{"/", "new", "old"}) {
			s.fail("there is %q", all)
		}
	})
}

func TestADeletedUnitKeepsItsBasisUntilEveryMemberHasHadThat(t *testing.T) {
	apartScene(t, "put p/f 0", "put p/.lockboxunit; rm p", "put other", func(s *schedule, a, b, _ *device) {
		hasBasis := func() (has bool) {
			s.check(a.shared.View(func(t *folder.Tree) {
				has = slices.ContainsFunc(slices.Collect(t.Each(t.Shown)), func(v *folder.Version) bool { return v.Name == ".lockbox-basis" })
			}))
			return has
		}
		s.connectAll()
		s.isolate(b)
		if s.idle(15 * time.Second); !hasBasis() {
			s.fail("it has gone while a member was away")
		}
		if s.agree(); hasBasis() {
			s.fail("it stays")
		}
	})
}

func TestADirectoryThatIsMadeWhereAUnitWasIsPlain(t *testing.T) {
	apartScene(t, "put p/.lockboxunit; put p/old; rm p; put p/f 0", "put p/a a", "put p/b b", func(s *schedule, _, _, _ *device) {
		s.wantSides(s.agree(), "p", "a=a b=b f=0")
	})
}

func TestAMoveIntoANewUnitThatLosesToAnotherIsNotLeftParked(t *testing.T) {
	apartScene(t, "put p/f 0; put q/f 1; put q/.lockboxunit", "put p/.lockboxunit; mv q r", "mv q p/q", func(s *schedule, _, _, _ *device) {
		if all := s.agree(); !slices.Contains(slices.Collect(maps.Values(all)), "1") {
			s.fail("there is %q", all)
		}
	})
}

// b's saves reach the unit's maker one at a time, by way of a third device.
func TestLateSavesThatComeOneByOneAreNotCopiedOneByOne(t *testing.T) {
	apartScene(t, "put p/f 0", "put p/.lockboxunit", "put p/one 1", func(s *schedule, a, b, c *device) {
		for _, next := range []string{"put p/two 2", "put other"} {
			s.settleOnly(b, c)
			s.isolate(b)
			s.settleOnly(a, c)
			s.isolate(a)
			s.script(b, next)
		}
		for _, side := range sidesAt(s.texts(a), "p") {
			if !slices.Contains([]string{".lockboxunit= f=0", "f=0 one=1", "f=0 one=1 two=2"}, side) {
				s.fail("no device has had %q", side)
			}
		}
	})
}

// gitIndex returns an index of at least 40 bytes, whose meaning is its size. A look changes its checksum.
func gitIndex(size int, checksum byte) []byte {
	const header, sumSize = "DIRC\x00\x00\x00\x02\x00\x00\x00\x00link", 20
	body := size - len(header) - 4 - sumSize
	index := binary.BigEndian.AppendUint32([]byte(header), uint32(body))
	return slices.Concat(index, bytesOf(int64(body)), bytes.Repeat([]byte{checksum}, sumSize))
}

// writeIndex does so as git does.
func writeIndex(ctx context.Context, f *files.Folder, top string, index []byte) (files.Result, error) {
	if _, err := f.Put(ctx, top+"/index.lock", bytes.NewReader(index), files.PutOptions{}); err != nil {
		return files.Result{}, err
	}
	return f.Rename(ctx, top+"/index.lock", top+"/index", files.RenameOptions{})
}
