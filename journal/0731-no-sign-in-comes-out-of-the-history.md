# No sign-in comes out of the browser's history

**The problem.** After one user had signed out of the console and another had signed in, Back showed the first one's private match. Without Chromium's back/forward cache it filled in their cone.
And if the first had signed in twice, or at two gateways, Back gave a live page with their token. The console noted the end of each sign-in, and every page had to find the right note.

| option | verdict |
|---|---|
| Have each page remember its own sign-in, and look for that note | It mends the first leak. A gateway on another host shares no storage, so its pages can never find the note |
| Keep the token only in memory | Every reload would ask for it |
| `Cache-Control: no-store` | It does nothing about the token in the tab's storage |
| **A page that is reached by Back or Forward never resumes a sign-in** | Chosen |

That needs no knowledge of what happened meanwhile. A page that the browser keeps whole is emptied as it is left, and the forms tell the browser not to fill them in.
The price is that a user who leaves the console and comes Back gives the token again. Typing its address, or reloading, keeps the sign-in.

A sign-out also changes a random number in a cookie, and a sign-in is good only under the number that it began with. Cookies ignore ports, so this ends the sign-ins of other tabs and of other gateways on that host.
It replaces the notes, which piled up for good. The token itself is still sent only as a header.

**Tests.** [`test_privacy.py`](../tests/web/console/test_privacy.py) runs each scene with the cache on and off.

**What remains.** A sign-in at a gateway on another host lasts until its tab is closed, for someone who types that address into the same tab.

## The console's health

The console took every copy on a node that answers to be sound, so it showed green while `health` failed. The steward's census would have been free, but only one gateway has it.
Each gateway now takes its own while somebody watches, and rests for a hundred times as long as that took, between 10 s and two minutes. An overview waits one second for it at most, because a stuck disk is just when the console is wanted.
