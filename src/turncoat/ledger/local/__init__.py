"""A stopped cluster whose disks all lie on this computer."""
