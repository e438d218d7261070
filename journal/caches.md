# Caches outside Raft
