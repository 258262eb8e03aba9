# The frame of a FITS_LDAC catalog was ignored

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `X_WORLD` and `Y_WORLD` from a galactic or FK4 image were taken for ICRS.

**The cause.** The image's header in `LDAC_IMHEAD` was passed over unread.

**The fix.** A table inherits that header's frame, as it does the primary header's. Having an `EPOCH` of its own no longer stops it from inheriting. `ALPHA_J2000` names its own frame, and is still read.

**Its test** is `test_the_world_coordinates_of_sextractor_are_in_their_images_frame` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester tried a galactic second image, a chosen HDU, ecliptic and supergalactic axes, RADECSYS, an equinox or epoch of 1950, and windowed columns. All of those were refused, and the ICRS image was read.
