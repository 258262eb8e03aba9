"""What `skyweave kafka consume` and `skyweave kafka publish` run. It needs the extra `kafka`.

The commands and their settings are the interface, and these modules may change in any release.
"""
