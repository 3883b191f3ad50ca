# Evictions in a burst

**The question for an idle machine:** with 80 hubs, are 10,000 single evictions at 250 a second all accepted, within 2 s of being due at the p99?
