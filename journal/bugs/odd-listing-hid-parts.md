# An odd listing hid parts of a build

- **Found by** an independent test of what the product assumes of other systems.
- **How it showed:** A part with no ETag, or in a folder with a control character in its name, was left out.
- **Cause:** No ETag meant a folder, and XML cannot carry every name.
- **Fix:** Entries have a flag for folders, and listings are URL-encoded. A folder whose name the store mangled is refused.
- **Test:** The listings of `BrokenAnswersTest` have no ETags. The mangled name was run only on a real store.
