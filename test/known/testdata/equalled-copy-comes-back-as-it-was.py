"""A unit's conflict copy is edited until it equals the unit. It should be dropped, and shows in its first state. About one seed in ten meets it."""

from replay import replay

replay("is spare", "go", "test", "./test/foldersim", "-run", "WasMadeSpare/the_copy_changed/put_other", "-args", "-seeds", "240")
