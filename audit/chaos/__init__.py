"""Every kind of client and fault at once, on one cluster. See README.md."""
