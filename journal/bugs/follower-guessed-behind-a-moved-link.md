# A follower guessed what lay behind a moved link

- **Found by** an independent test of the latest fixes.
- **How it showed:** Release folders took turns with a copy of the feed, and the lines saved in between counted twice. The old file's last lines were skipped if it had been rotated into a subfolder, if its folder was gone, if 0.4.0 had made the last start, or if any flag was given. A copied folder with rotated files took two answers.
- **Cause:** `LastTarget` had its own small copy of the rules of rotation, and took finding nothing for a proof. Copies were looked for only by a follower with no bookmark.
- **Fix:** That copy of the rules is deleted. `Tail.preview` lets the follower's own logic look at the old path, and anything but "all is saved" is a question. A flag answers it only once it has been asked. The new file is always compared with the old one's saved lines. The question about another follower quotes the one that would come next, so one answer covers both. Without a record of the link, the folders beside its target are searched for a file that 0.4.0 followed.
- **Test:** `WriteAndFollowTest`, the stories from `foldersThatTakeTurns…` to `aCopiedFolderWithRotatedFiles…`.
- **Cost:** Removing the old folder before the follower restarts takes an answer.

## An old folder that is gone or lies elsewhere

- **How it showed:** If 0.4.0 made the last start, nothing named that folder, and its file's last lines were skipped unasked.
- **Fix:** Its feed is still declared, under the file's name. Each start now records its feed. A first start through a link asks about any feed of that file name which has no such record. Following the old file by its real path, retiring its source, or `--resume` answers.
- **Test:** `WriteAndFollowTest.andAboutOneElsewhere`, which was expected to fail, and `whoseRestCanBeGivenUp`.
- **Cost:** One more bookmark for each follower. A new follower behind a link is asked once in vain if another machine follows a file of that name with 0.4.0, or has not restarted for 10,000 loads.
