# Real files, against astropy's reading

[The first collection](0540-reading-a-table-as-it-was-meant.md) only showed that files still opened. This time every value was compared with another reader's.
