"""etcd's members: starting them, reading their disks, and rejoining without letting a stale one vote."""
