# Telling a torn write from damage
A torn tail must be dropped, but damage to acknowledged records must make the node rejoin as new. Both fail a checksum.
The options were compared by reasoning, not by measurement.

| Option | Result |
|---|---|
| Treat any invalid tail as torn | Silently loses acknowledged records |
| Store the durable offset in later batches | The last batch stays ambiguous for as long as the node is idle |
| Write an unsynced marker after each fdatasync (chosen) | One more 28-byte write per batch; ambiguous only if the marker is lost too |

A gap in the sequence reveals a missing middle file, but not a missing first or last one. A manifest would, but it cannot
be rewritten on a full disk, exactly when files must be deleted. The range is therefore the name of an empty file.
