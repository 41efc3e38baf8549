"""Several tables, grants, slices, deadlines, chains and attached readers, all in one cluster."""
