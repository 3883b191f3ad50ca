package proctest

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lockbox/internal/front/api"
)

// ReadFile returns a file in the world's directory.
func (w *World) ReadFile(name string) []byte {
	w.t.Helper()
	data, err := os.ReadFile(w.Path(name))
	w.check(err)
	return data
}

// Random returns bytes that have never been seen before.
func Random(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data) // It never fails.
	return string(data)
}

// TreeFile names the i-th file of a tree from MakeTree.
func TreeFile(i int) string { return fmt.Sprintf("d%d/f%d", i/100, i) }

// MakeTree writes files of random bytes below a name in the world's directory,
// and returns its path.
func (w *World) MakeTree(name string, files, size int) string {
	w.t.Helper()
	for i := range files {
		w.WriteFile(name+"/"+TreeFile(i), Random(size))
	}
	return w.Path(name)
}

// ReadTree describes everything below a local directory, so that two trees can
// be compared: kinds and modes, links' targets, and files' times and bytes.
func (w *World) ReadTree(root string) map[string]string {
	w.t.Helper()
	tree := map[string]string{}
	w.check(filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err == nil && path != root {
			tree[filepath.ToSlash(path[len(root)+1:])], err = describe(path, d)
		}
		return err
	}))
	return tree
}

func describe(path string, d fs.DirEntry) (string, error) {
	info, err := d.Info()
	switch {
	case err != nil:
		return "", err
	case d.IsDir():
		return info.Mode().String(), nil
	case d.Type() == fs.ModeSymlink:
		return os.Readlink(path)
	}
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.CopyBuffer(sum, struct{ io.Reader }{f}, make([]byte, min(info.Size()+1, 1<<20)))
	return fmt.Sprintf("%v %d %x", info.Mode(), info.ModTime().UnixNano(), sum.Sum(nil)), err
}

// Tree gets a directory of the folder, and describes it as ReadTree does.
func (n *Node) Tree(path string) map[string]string {
	w := n.world
	w.t.Helper()
	local := w.Path("got-" + rand.Text())
	defer w.remove(local)
	n.Run("get", "--", "/"+path, local)
	return w.ReadTree(local)
}

// Envelopes inspects every file below a directory of the folder.
func (n *Node) Envelopes(dir string) []api.Inspection {
	n.world.t.Helper()
	v, err := n.Machine.Envelopes(dir)
	n.world.check(err)
	return v
}

// DiskHolds reports whether any file in the node's home holds any of the needles.
func (n *Node) DiskHolds(needles ...[]byte) bool {
	n.world.t.Helper()
	v, err := n.Machine.DiskHolds(needles...)
	n.world.check(err)
	return v
}

// ReadDisk passes each file in the node's home to visit.
func (n *Node) ReadDisk(visit func(path string, data []byte)) {
	n.world.t.Helper()
	n.world.check(n.Machine.ReadDisk(visit))
}

// IDs returns the devices' ids, in the order in which the API lists them.
func IDs(devices ...*Node) (ids []string) {
	for _, n := range devices {
		ids = append(ids, n.ID)
	}
	slices.Sort(ids)
	return ids
}
