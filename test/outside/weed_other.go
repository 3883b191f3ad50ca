//go:build !linux

package outside

func (r *run) startWeed() (string, map[string]string) {
	r.t.Fatalf("a bucket needs Linux")
	return "", nil
}
