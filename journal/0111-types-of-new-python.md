# Checking the types of new Python files

**The problem.** New Python source is to be type-checked, while the 60 files of `9d90355` get no typing pass.

**Options.**
- List the files to check. A new one would go unchecked until somebody remembered it.
- Ask git which files are new. A shallow clone or an archive has no history.
- **Check everything, and list the old files as exempt.** This was chosen. The list is in `mypy.ini`, and can only get shorter.

**The checker** is mypy, in its strict mode, because it can read an exempt file for its types without reporting that file's own errors.
It takes 13 s from cold on a busy machine, and 1 s after that. A file with two mistakes was put in each of four folders, and all eight were reported.

**What it does not see.** pyarrow and astropy have no types, and the stub of the extension module says only that it exists. Calls into those are not checked.
