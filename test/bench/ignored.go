package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// RunIgnored times `npm ci` of a project in an ignored directory on the mount, and in
// a synced one, against the bare disk. An install that is not timed fills npm's cache.
func RunIgnored(ctx context.Context, o Options, project string) (report MountReport, err error) {
	if err := o.check(nil); err != nil {
		return nil, err
	}
	o.MemoryDir = o.Dir
	s := &session{Options: o, row: "ignored"}
	err = s.run(ctx, func(s *session) error {
		c, err := s.newCircle(2, nil)
		if err != nil {
			return err
		}
		v := c.volume()
		if err := inOrder(c[0].down, v.mount); err != nil {
			return err
		}
		places := []*npmPlace{
			{name: "the bare disk", dir: s.path("bare")},
			{name: "ignored", dir: filepath.Join(v.dir, "ignored"), rules: "node_modules/"},
			{name: "synced", dir: filepath.Join(v.dir, "synced")},
		}
		const runs = 5
		for run := range 1 + runs {
			for _, p := range places {
				if err := p.install(c, project, run > 0); err != nil {
					return fmt.Errorf("npm ci, %s: %w", p.name, err)
				}
			}
		}
		for _, p := range places[1:] {
			work := fmt.Sprintf("npm ci, %s: %d bytes sent", p.name, slices.Max(p.sent))
			report = append(report, MountFigure{work, p.took.percentile(50), places[0].name, places[0].took.percentile(50), 1.5})
		}
		return nil
	})
	return report, err
}

type npmPlace struct {
	name, dir, rules string
	took             waits
	sent             []int64
}

func (p *npmPlace) install(c circle, project string, counts bool) error {
	const prepare = `mkdir -p "$1"; cd "$1"; echo "$3" > .lockboxignore; cp "$2/package.json" "$2/package-lock.json" .; rm -rf node_modules`
	s := c[0].s
	var before, after status
	var took time.Duration
	err := inOrder(
		func() error { return s.finish(s.command(nil, "sh", "-ec", prepare, "sh", p.dir, project, p.rules)) },
		func() error { return c[0].sync("all") },
		s.flush,
		func() (err error) { before, err = c[0].status(); return err },
		func() (err error) {
			if p.rules != "" && counts {
				defer c.profile()()
			}
			took, err = timed(func() error {
				return s.finish(s.command(nil, "npm", "ci", "--prefix", p.dir, "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund"))
			})
			return err
		},
		func() error { return c[0].sync("all") },
		func() (err error) { after, err = c[0].status(); return err },
	)
	if counts {
		p.took, p.sent = append(p.took, took), append(p.sent, after.BytesSent-before.BytesSent)
	}
	return err
}
