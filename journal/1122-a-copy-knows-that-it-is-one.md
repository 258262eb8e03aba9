# A copy knows that it is one

## The problem

A mirror made versions of its own when it was read, and a copy that was put back used lost numbers again. Both need the store to know that it is a copy which nobody has changed yet.

## The choice

The segments already remembered the inodes and the times of birth of their folders. If those differ at an opening, the store now leaves the file `segments/copied`, until its first change.
`rsync -a --delete` keeps the folders, but it makes the note of the last entry again, with a time of writing that is before its birth. That counts too.

While that file is there, no retention runs. The first entry that may make a version is preceded by a leap, which is a new kind of entry and so waits for level 2.

A copy that has its original's path has probably been put back, so it refuses the times between its last version and its first opening even before that leap.
A mirror elsewhere answers them with its last version, for that is what its readers want, and it cannot know better.

| other option | why not |
|---|---|
| Keep the folder's name in the ledger | A mirror at level 1 would not be known |
| Count a reader's retraction as tidying | The refresh would work, but the mirror would still have given one number to two changes |
| Leap at every opening of a copy | A mirror could not be refreshed |

## What it costs

A move to another file system looks like a copy, so versions and object ids leap once. A snapshot of a whole file system looks like the store itself, and does not leap.
The digests and marks that tell twins apart are therefore still needed.
