//go:build !linux && !darwin

package place

// readAttr finds nothing, since this system has no mount.
func readAttr(string) ([]byte, error) { return nil, nil }
