package register

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
)

const shelfDir = "register"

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

// read visits the files that it has not yet. It passes over a damaged one, whose
// notices the other holders bring back.
func (s *shelf) read(visit func(batch)) error {
	names, err := s.fsys.List(shelfDir)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(s.fsys.Mkdir(shelfDir), s.fsys.SyncDir("."))
	}
	for _, name := range names {
		if s.seen[name] || strings.HasSuffix(name, disk.TempSuffix) {
			continue
		}
		data, err := disk.ReadFile(s.fsys, shelfDir+"/"+name)
		if err != nil {
			return fmt.Errorf("read the register: %w", err)
		}
		var b batch
		if s.seen[name] = true; name == fileName(data) && cbor.Unmarshal(data, &b) == nil {
			visit(b)
		}
	}
	return err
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
