package register

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/org"
)

const (
	shelfDir = "register"
	// noticesInFile is as many as every release can read back.
	noticesInFile = 1 << 16
)

// A shelf is a directory of files that never change. Each is named after its
// digest, so processes need no lock and damage shows.
type shelf struct {
	fsys disk.FS
	seen map[string]bool
}

// A batch is the content of one file.
type batch struct {
	_       struct{} `cbor:",toarray"`
	Heard   int64    // Unix seconds, by this machine's clock
	Notices [][]byte
}

func fileName(data []byte) string { return fmt.Sprintf("%x", org.IDOfNotice(data)) }

// read visits the notices in the files that it has not yet. It passes over a damaged one, whose
// notices the other holders bring back.
func (s *shelf) read(visit func(held)) error {
	names, err := s.fsys.List(shelfDir)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(s.fsys.Mkdir(shelfDir), s.fsys.SyncDir("."))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return s.seen[name] || strings.HasSuffix(name, disk.TempSuffix) })
	files := make([][]held, len(names))
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		reads.Go(func() (err error) { files[i], err = s.decode(name); return err })
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("read the register: %w", err)
	}
	for i, name := range names {
		s.seen[name] = true
		for _, n := range files[i] {
			visit(n)
		}
	}
	return err
}

func (s *shelf) decode(name string) (notices []held, err error) {
	data, err := disk.ReadFile(s.fsys, shelfDir+"/"+name)
	if err != nil || name != fileName(data) {
		return nil, err
	}
	var b batch
	if err := tuple.Decode(data, &b); err != nil { // It is as it was written, so it may be the only copy.
		return nil, fmt.Errorf("%s/%s is undamaged, but cannot be decoded: %w", shelfDir, name, err)
	}
	for _, data := range b.Notices {
		if n, err := org.DecodeNotice(data); err == nil {
			notices = append(notices, held{n, b.Heard})
		}
	}
	return notices, nil
}

func (s *shelf) write(b batch) error {
	data, err := cbor.Marshal(b)
	if err != nil {
		return err
	}
	name := fileName(data)
	s.seen[name] = true
	return disk.WriteFileVia(s.fsys, shelfDir+"/"+rand.Text()+disk.TempSuffix, shelfDir+"/"+name, data)
}
