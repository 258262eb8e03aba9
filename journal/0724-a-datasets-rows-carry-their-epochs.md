# A dataset's rows carry their files' epochs

A pyarrow dataset has its first file's schema, and so that file's `EPOCH`. Python compared the files' epochs if it thought that the stars move. That repeated a rule of the Rust reader with less knowledge. It lent the first epoch where only the catalog knew of the motions, and refused a statement that used no epoch.

Python now decides nothing. If the files differ, or a scanner hides them, it adds a column with the epoch of each row's file. The extension module hides that column, just as it does for a folder, and shows it where an epoch is needed. The stream is copied first, because a catalog may ask for the column only by refusing the rows.

The test of that found that a folder was refused in the same scene, though the known issue had advised one. The client sent the column only after one particular message, and here the gateway had another. It now asks the catalog whether it needs an epoch, and compares no message.
