"""A rescued machine gives up a file and strikes its rename. A second rescue finds the bytes, which show under the earlier name. Any change may shift the schedule."""
# Needs luck.

from replay import replay

replay("9200009970", "go", "run", "./cmd/lockbox-lab", "sim", "--seed", "9200009970", "--seeds", "1", "--scene=mishap-three")
