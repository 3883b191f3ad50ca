//go:build !linux && !windows

package metered

import "context"

// Follow returns at once, since this system does not say.
func Follow(_ context.Context, tell func(metered bool)) { tell(false) }
