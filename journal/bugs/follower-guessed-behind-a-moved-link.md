# A follower guessed what lay behind a moved link

- **Found by** an independent test of the latest fixes.
- **How it showed:** Release folders took turns with a copy of the feed, and the lines saved in between counted twice. The old file's last lines were skipped if it had been rotated into a subfolder, if its folder was gone, if 0.4.0 had made the last start, or if any flag was given. A copied folder with rotated files took two answers.
- **Cause:** `LastTarget` had its own small copy of the rules of rotation, and took finding nothing for a proof. Copies were looked for only by a follower with no bookmark.
- **Fix:** That copy of the rules is deleted. `Tail.preview` lets the follower's own logic look at the old path, and anything but "all is saved" is a question. A flag answers it only once it has been asked. The new file is always compared with the old one's saved lines. The question about another follower quotes the one that would come next, so one answer covers both. Without a record of the link, the folders beside its target are searched for a file that 0.4.0 followed.
- **Test:** `WriteAndFollowTest`, the stories from `foldersThatTakeTurns…` to `aCopiedFolderWithRotatedFiles…`.
- **Cost:** Removing the old folder before the follower restarts takes an answer. If 0.4.0 made the last start and the old folder is gone or lies elsewhere, nothing names it. Its feed then goes stale, as a dead follower's does.
