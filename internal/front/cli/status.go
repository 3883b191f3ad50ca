package cli

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/front/api"
)

type statusCmd struct{}

func (statusCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	s, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return e.result(s, func() {
		e.printf("%s\n", s.Verdict)
		e.table(nil, s.Facts(time.Now()))
		for _, sentence := range s.Unsaid(slices.Concat(s.Problems, s.Notes)) {
			e.printf("\n%s", sentence)
		}
	})
}
