//go:build !linux

package proctest

// A Disk needs Linux.
type Disk struct{}

// Disk fails.
func (w *World) Disk(string) *Disk {
	w.t.Fatalf("a disk image needs Linux")
	return nil
}

// CutPower is never reached.
func (*Disk) CutPower(*Node) {}

// Fill is never reached.
func (*Disk) Fill() (free func()) { return nil }
