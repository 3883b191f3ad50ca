package bench

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/must"
)

// smallSize is the size of a small file and of a timed save.
const smallSize = 4 << 10

// A file is a path and a content, which is regenerated whenever it is needed.
type file struct {
	path string
	size int64
	open func() io.Reader
}

// A tree is the files of a folder.
type tree []file

// newFile returns a file of incompressible bytes that no other file shares.
func (s *session) newFile(path string, size int) file {
	s.streams++
	key := sha256.Sum256(fmt.Append(nil, s.Seed, " ", s.row, " ", s.streams))
	return file{path, int64(size), func() io.Reader {
		block := must.Get(aes.NewCipher(key[:16]))
		return io.LimitReader(keystream{cipher.NewCTR(block, key[16:])}, int64(size))
	}}
}

type keystream struct{ cipher.Stream }

func (k keystream) Read(p []byte) (int, error) {
	clear(p)
	k.XORKeyStream(p, p)
	return len(p), nil
}

// newTree returns n files below root, a hundred to a directory.
func (s *session) newTree(root string, n int, size func() int) tree {
	t := make(tree, s.scaled(n))
	for i := range t {
		t[i] = s.newFile(fmt.Sprintf("%s/d%04d/f%06d", root, i/100, i), size())
	}
	return t
}

func (s *session) smallTree(root string, n int) tree {
	return s.newTree(root, n, func() int { return smallSize })
}

// logNormalTree has a median size of 16 KiB, and about the given mean.
func (s *session) logNormalTree(root string, n int, mean float64) tree {
	const median = 16 << 10
	sigma := math.Sqrt(2 * math.Log(mean/median))
	random := rand.New(rand.NewPCG(s.Seed, 0))
	return s.newTree(root, n, func() int { return int(median * math.Exp(sigma*random.NormFloat64())) })
}

// largeTree is four files of 1 GiB.
func (s *session) largeTree(root string) tree {
	t := make(tree, 4)
	for i := range t {
		t[i] = s.newFile(fmt.Sprint(root, "/f", i), s.scaled(1<<30))
	}
	return t
}

func (t tree) bytes() (n int64) {
	for _, f := range t {
		n += f.size
	}
	return n
}

// each calls do for every file, several at a time.
func (t tree) each(do func(file) error) error {
	const workers = 8
	var g errgroup.Group
	for w := range workers {
		g.Go(func() error {
			for i := w; i < len(t); i += workers {
				if err := do(t[i]); err != nil {
					return fmt.Errorf("%s: %w", t[i].path, err)
				}
			}
			return nil
		})
	}
	return g.Wait()
}

// write puts the file below dir.
func (f file) write(dir string) error {
	name := filepath.Join(dir, f.path)
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	out, err := os.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, f.open())
	return errors.Join(err, out.Close())
}

// stage writes the tree below dir and flushes it, so that no timed fsync pays
// for the setup.
func (s *session) stage(t tree, dir string) error {
	if err := t.each(func(f file) error { return f.write(dir) }); err != nil {
		return err
	}
	return s.flush()
}

// compare reads r to its end, and fails unless it is exactly the file.
func (f file) compare(r io.Reader) error {
	want := f.open()
	size := min(f.size+1, 256<<10)
	a, b := make([]byte, size), make([]byte, size)
	for off := 0; ; {
		n, _ := io.ReadFull(want, a) // a generator only ever ends
		m, err := io.ReadFull(r, b)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if !bytes.Equal(a[:n], b[:m]) {
			return fmt.Errorf("wrong content after byte %d", off)
		}
		if err != nil {
			return nil
		}
		off += n
	}
}

// compareDir fails unless dir holds exactly the tree.
func (t tree) compareDir(dir string) error {
	found := 0
	err := filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			found++
		}
		return err
	})
	if err != nil {
		return err
	}
	if found != len(t) {
		return fmt.Errorf("%s has %d files, not %d", dir, found, len(t))
	}
	return t.each(func(f file) error { return f.compareIn(dir) })
}

// compareIn fails unless the file is below dir.
func (f file) compareIn(dir string) error {
	in, err := os.Open(filepath.Join(dir, f.path))
	if err != nil {
		return err
	}
	defer in.Close()
	return f.compare(in)
}

// edited returns a file whose content is edit applied to a copy of f's.
func (f file) edited(edit func([]byte) []byte) file {
	content := make([]byte, f.size, f.size+1)
	_, _ = io.ReadFull(f.open(), content) // a generator cannot fail
	content = edit(content)
	return file{f.path, int64(len(content)), func() io.Reader { return bytes.NewReader(content) }}
}

// root returns the directory that all the tree's files are below.
func (t tree) root() string {
	root, _, _ := strings.Cut(t[0].path, "/")
	return root
}
