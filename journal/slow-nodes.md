# Slow and cold nodes
