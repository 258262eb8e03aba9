# A large disk is sampled at a start

## The problem

A restarted node served at once, for each read checks the bytes that it uses. But the cluster was not healthy until it had read its whole disk, at 200 MB a second.
With 480 GB that is 40 minutes, in which the disk is full of that reading. An operator waits for health between racks, so a restart of ten would take seven hours. These are sums, and not measurements.

## The options

| | |
|---|---|
| Let `health` pass without the check | A disk that came back damaged would count as sound, and the next rack would be stopped. Not built |
| Trust the files only if the machine has not booted since | That is as safe as a process that never stopped, but does nothing for a new kernel or a loss of power. Not built |
| **Read 8 GB at random, and trust the other files that have not changed** | chosen |

Each minute, a node with more than 8 GB writes a hash of the name, inode, length and time of each file that it holds to be sound. Its next process reads all files that are not on that list, and a random 8 GB besides.
If it meets any damage, then or later, all the trusted files count as unchecked again and the list is deleted. That was already the rule for files that a process had written itself.
A copy or a restored disk has other inodes, and is read whole. So is any disk of up to 8 GB, exactly as before.

## The price

Damage that changes no file's time, and that the sample misses, is now found by the scrub or by a read, as rot on a running node is. With files of 32 MB the sample has 250 of them.
So it finds damage to 2% of the files 99 times in 100, and one damaged file in 15,000 only once in 60.

A test with a small sample shows each rule. We have not restarted a node with a real disk of hundreds of gigabytes.
