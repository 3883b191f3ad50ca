package foldersim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
)

// Here devices with caches that hold nothing change files of several chunks without reading
// them, and keep no history. Each write adds a mark that no later one removes.
func TestEditsOfAbsentFiles(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				w := newWorldOf(t, seed, 4, func(i int, cfg *replica.Config) {
					if cfg.Retention = (folder.Retention{Age: folder.None, Bytes: folder.None}); i > 1 {
						cfg.CacheSize = 1
					}
				})
				s := &marking{schedule: &schedule{world: w, ctx: t.Context()}}
				defer s.end()
				s.run()
			})
		})
	}
}

const (
	markedSize = 200 << 10
	markPlaces = 100 // more than a schedule has steps
)

var markPattern = regexp.MustCompile(`<mark \d+>`)

type marking struct {
	*schedule
	durable []string // the marks that a wait for the disk has confirmed
}

func (s *marking) run() {
	s.settle()
	for _, name := range []string{"f", "g"} {
		s.put(s.devices[0], name, string(s.noise(markedSize)), true)
	}
	s.rest()
	for n := range 30 {
		switch d, dice := pick(s.schedule, s.devices...), s.IntN(20); {
		case dice < 1:
			s.note("%s is cut off", d.name)
			s.isolate(d)
		case dice < 2:
			s.cutPower(d)
			s.start(d)
		case dice < 4:
			s.note("all connect")
			s.connectAll()
		case dice < 8:
			s.rest()
		default:
			s.change(d, n)
		}
		for range s.IntN(3) * s.IntN(30) {
			s.step()
		}
	}
	s.finish()
}

// rest gives the devices that are connected time to drop copies, and to free the space.
func (s *marking) rest() {
	s.note("an hour passes")
	for range 3 {
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
			s.step()
		}
		time.Sleep(25 * time.Minute)
	}
}

func (s *schedule) noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", s.Uint64()))).Read(data) // It never fails.
	return data
}

func (s *marking) list(d *device) (entries []files.Entry, err error) {
	err = s.call(func() (err error) {
		entries, err = d.files.List(s.ctx, "")
		return err
	}, s.step)
	return entries, err
}

func (s *marking) change(d *device, n int) {
	entries, err := s.list(d)
	if errors.Is(err, replica.ErrCatchingUp) {
		return
	}
	s.check(err)
	f, e := d.files, pick(s.schedule, entries...)
	kind, mark, fresh := pick(s.schedule, "append", "append", "patch", "patch", "rewrite", "rewrite", "mv", "ln"), fmt.Sprintf("<mark %d>", n), fmt.Sprint("name", n)
	noise := s.noise(int(e.Size()))
	s.note("%s: %s %s, with %s", d.name, kind, e.Path, mark)
	var res files.Result
	err = s.call(func() (err error) {
		switch kind {
		case "mv":
			res, err = f.Rename(s.ctx, e.Path, fresh, files.RenameOptions{})
		case "ln":
			res, err = f.Link(s.ctx, e.Path, fresh, files.LinkOptions{})
		case "rewrite":
			res, err = s.rewrite(f, &e, noise)
		default:
			res, err = f.Edit(s.ctx, e.Path, files.PutOptions{}, func(editor *content.Editor, at int64) error {
				if kind == "patch" {
					at = int64(n * markedSize / markPlaces)
				}
				_, err := editor.WriteAt([]byte(mark), at)
				return err
			})
		}
		return err
	}, s.step)
	if d.shared.cfg.CacheSize > 0 && s.IntN(2) == 0 {
		s.note("%s is cut off at once", d.name)
		s.isolate(d)
	}
	if err == nil {
		err = s.call(func() error { _, err := f.Wait(s.ctx, res, replica.Saved, 0); return err }, s.step)
	}
	if s.note("  gave %v", err); err == nil && (kind == "append" || kind == "patch") {
		s.durable = append(s.durable, mark)
	}
	// The file may be out of reach, or have lost that name meanwhile.
	if !slices.ContainsFunc([]error{replica.ErrNotHere, replica.ErrCatchingUp, syscall.ENOENT}, func(fair error) bool { return errors.Is(err, fair) }) {
		s.check(err)
	}
}

// rewrite replaces all of a file but its marks, so that no chunk of it stays in use.
func (s *marking) rewrite(f *files.Folder, e *files.Entry, noise []byte) (files.Result, error) {
	old, err := s.read(f, e)
	if err != nil {
		return files.Result{}, err
	}
	for _, at := range markPattern.FindAllIndex(old, -1) {
		copy(noise[at[0]:], old[at[0]:at[1]])
	}
	return f.Put(s.ctx, e.Path, bytes.NewReader(noise), files.PutOptions{Base: e})
}

func (s *marking) read(f *files.Folder, e *files.Entry) ([]byte, error) {
	file, err := f.OpenEntry(s.ctx, e)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	return data, errors.Join(err, file.Close())
}

// finish requires every device to read every mark.
func (s *marking) finish() {
	s.note("all meet")
	s.connectAll()
	s.rest()
	s.settle()
	for _, d := range s.devices {
		entries, err := s.list(d)
		s.check(err)
		var found []string
		for _, e := range entries {
			s.check(s.call(func() error {
				data, err := s.read(d.files, &e)
				found = append(found, markPattern.FindAllString(string(data), -1)...)
				return err
			}, s.step))
		}
		for _, mark := range s.durable {
			if !slices.Contains(found, mark) {
				s.fail("%s is in none of the files of %s", mark, d.name)
			}
		}
	}
}
