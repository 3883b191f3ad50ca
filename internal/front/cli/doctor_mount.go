package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/doctor"
	"lockbox/internal/front/place"
)

// mountPatience leaves time to report within a minute.
const mountPatience = 55 * time.Second

func tryMount(ctx context.Context, e *env, dir string) error {
	if dir == "" {
		return errors.New("--mount needs a directory of the mounted folder")
	}
	ctx, cancel := context.WithTimeout(ctx, mountPatience)
	defer cancel()
	report := doctor.TryMount(ctx, dir+string(filepath.Separator), func(dir string) (doctor.Stored, error) {
		at, err := place.Of(dir)
		if at == nil {
			return nil, errors.Join(fmt.Errorf("%s is not a directory of a mounted folder", dir), err)
		}
		return func(name string) ([]byte, error) {
			file, err := api.NewClient(at.Home).Open(ctx, path.Join(at.Path, name), "")
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return io.ReadAll(file)
		}, nil
	})
	err := e.result(report, func() {
		for _, c := range report.Checks {
			if c.Failure == "" {
				e.printf("ok      %s", c.Name)
			} else {
				e.printf("FAILED  %s: %s", c.Name, text.Safe(c.Failure))
			}
		}
		if report.Left != "" {
			e.printf("\nDelete %s, if it is still there.", text.Safe(report.Left))
		} else if report.Healthy {
			e.printf("\nNothing is wrong.")
		}
	})
	if err != nil || report.Healthy {
		return err
	}
	return errors.New("the folder does not work as it should, as listed above")
}
