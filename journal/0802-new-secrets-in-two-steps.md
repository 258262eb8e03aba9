# New secrets in two steps

## The problem

A new token key on one gateway denied the sender, certificates could not be renewed, and one leaked token could be stopped only by revoking its user's name. Any of these meant a full stop.

Operators get two commands, `rotate` and `retire`, and copy the files to machines one at a time after each. So the secrets between the steps must work both with a machine that has only the old ones, and with one that has only the new.

## Certificates

1. **Trust both, and show the old certificate.** A machine that has retired the old authority then refuses those that have not yet been given the second copy.
2. **Trust both, and show the new one.** The same happens in the first copy.
3. **Three steps.** This is the usual answer, but it is one more copy to 1,000 machines.
4. **Let the old authority vouch for the new.** Each chain ends with the new authority's key, signed by the old. It leads to either root. We chose this.

The two authorities have the same name. That matters, for earlier folders' authorities allow no intermediate certificate, and OpenSSL makes an exception only for one that is issued to its own name.
Go's library makes no such exception, which is why the manual has clients get `authority.pem` before the gateways get their files. We did not try a Go client.

## Reading the files again

A thread that watches the folder would wake every idle server. Instead a secret is read again when it is used, at most once a second, by one caller while the others go on.
Each connection that showed a certificate is judged again at its next read after the authorities have changed. Without that, whoever had stolen a key could keep a connection open through the retirement.

The old token key is in the same file as the new. Our first design had a second file, but a plain `cp -r` after `retire` would have left it on every gateway, and old tokens would have gone on working.
The old key comes first in that file. We had it last, and [the check under faults](0891-the-promises-on-the-new-write-path.md) caught a gateway that read half of the file and denied every old token for a second.

## The seal has no overlap

Orders could carry two tags, but the gateway and all the nodes of a visit must also derive one secret for its audit. A machine with only the old key and one with only the new share none, so some copy always has a gap.
A visit that fails on the direct route is relayed anyway, so the key is simply replaced.

**That guess was half wrong.** No batch failed, but the test waited three minutes for a visit to go straight to the nodes again. A sender took its refused pass for a silent node, and kept its chart for ever.
Now a visit that had to be relayed makes its sender ask for a new chart, at most every two seconds.

## Revoking one token

A list in a file on each gateway is how users are revoked, and a gateway that misses the copy lets them in. A token's id goes into the ledger instead, and into back-ups, so a restore does not bring the token back.
The id is a hash of the claims, so the tokens of earlier releases have one too. New tokens have a salt, or two for one user would be the same token.

The ports check the state that the gateway already knows, which costs no call. A gateway that has only just started knows nothing, so until it has greeted the nodes, every call that shows or changes data reads the ledger first.

## A mistake

To read a certificate's hosts and expiry, we added `x509-parser`, having checked that it changed no feature of `time` that mattered. It also turns on features of `syn` and `num`, so Arrow and DataFusion were all compiled again in every checkout. `cargo tree -e features` on the whole workspace, before and after, would have shown that.
