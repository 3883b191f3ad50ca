package sim

import "testing"

// A put of new bytes keeps one chunk of the file that it replaces, and the member that held that loses its disk.
func TestAPutIsKinToTheTextWhoseChunkItKeeps(t *testing.T) {
	sweep(t, Sweep{First: 8200006966, Seeds: 1})
}
