package outside

import (
	"os"

	"lockbox/test/weed"
)

// startWeed returns a bucket's name, and AWS's variables for it.
func (r *run) startWeed() (string, map[string]string) {
	dir := r.world.Path("weed")
	r.check(os.Mkdir(dir, 0o700))
	return weed.Bucket, weed.StartIn(r.t, dir).Env
}
