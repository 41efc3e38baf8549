"""Checks Tidemark's promises from outside, sharing no code with the product or the rig. See README.md."""
