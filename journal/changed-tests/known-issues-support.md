# One set of helpers for the scripts in known-issues

Twelve libraries each had their own copy of waiting, HTTP requests and the way a script ends. They now take these from `known-issues/src/test/support.py`, which rests on the audit's `audit/support.py`.
One library was a copy of another, and is gone. So is all that no script called.

No script changed but for one import. Each library keeps its own time limits, polling steps and JVM flags. A script whose clean-up fails now exits with 2, where one library ignored that.

Each library still has its own class for a node. The audit's needs root and a network namespace for each node, and moving a script there would change the conditions under which it found its bug.

A second reader compared each library's limits and steps, and finds them as strict.
