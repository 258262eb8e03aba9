# As whom a bucket is reached

## The problem

With `AWS_PROFILE=survey`, a mock of S3 saw requests that were signed by the machine's own role. `object_store` reads only variables, and
asks the machine's metadata service whenever they hold no keys. Back-ups had the same fault. Its source shows further ways to the same end:
the `default` profile, a role without its token file, and a container's address without its token file are all passed over in silence.

## The options

| option | for and against |
|---|---|
| refuse whenever `AWS_PROFILE` is set | It is three lines, but most people keep their keys in a profile, and `default` would still be ignored |
| AWS's own crate, `aws-config` | It follows every kind of profile, but brings a second HTTP stack and its service clients for one look-up. It was not built |
| read the keys of a profile, and refuse the kinds that need a program or a service (chosen) | The refusal gives the one command of AWS's that turns any profile into variables |

The files are not quite INI, since the options under `s3 =` are nested by their indentation, so they are read by a short function of our own.
The order is that of AWS's tools, in which keys in variables come before `AWS_PROFILE`. The remedy above depends on that.
We differ from those tools in one way: they go on to the machine's role if a named profile has no keys, and we refuse.

The choice is in a crate of its own, `s3`, because tables and back-ups both need it and neither imports the other.

`tests/files/test_credentials.py` records who signs each request to moto, which also stands in for the metadata service. Nothing was tried against AWS itself.

## Independent check

Twenty settings and files were tried against moto on loopback: empty variables, CRLF, comments after a title, and a profile in both files. One kind went wrong. If the title of the next profile was commented out or
broken, or a profile stood twice, the later keys silently replaced the earlier, and the request was signed as someone else. A setting that is given twice is now refused. An empty `AWS_REGION` also hid the profile's region, and no longer does.
