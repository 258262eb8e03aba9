//! Which keys can be within a distance of a key: the one bound behind margins and the join.
//!
//! A face's coordinates x and y run from 0 to 1, and walking a radian on the sphere changes
//! neither by more than a constant. So everything within a distance of a point lies in a square
//! around it, whose corners a few integer operations give.

use std::ops::ControlFlow;

use crate::window::{Window, X, Y};
use crate::{Angle, Cell, Key};

/// The steepest slope of x or y in the belt, `|sin dec| <= 2/3`. There it is
/// `hypot(3/4 cos dec, 2/π / cos dec)`, which peaks at 1.0208 on the belt's edge.
const BELT_SLOPE: f64 = 1.021;

/// The steepest slope of x or y anywhere: `sqrt(3/2 + 6/π²)` = 1.4519, at a pole, along the edge of
/// a face.
const CAP_SLOPE: f64 = 1.452;

/// A key rounds its coordinates down, by one step, and may itself be one step off.
const SLACK_STEPS: u32 = 3;

/// A distance of up to a few degrees, as the half-width of a square of keys.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    /// Both half-widths are in steps of the deepest order, spread over the bits of [`X`].
    in_belt: Key,
    anywhere: Key,
}

impl Reach {
    /// The windows of a greater distance must not be used.
    pub(crate) const WIDEST: Angle = Angle::from_degrees(3.0);

    #[inline]
    pub(crate) fn new(distance: Angle) -> Self {
        let steps = distance.radians() * f64::from(1_u32 << Cell::DEEPEST_ORDER);
        let half_width = |slope: f64| spread((steps * slope) as u32 + 1 + SLACK_STEPS);
        Self { in_belt: half_width(BELT_SLOPE), anywhere: half_width(CAP_SLOPE) }
    }

    /// The deepest order whose cells are wider than this reach.
    pub(crate) fn deepest_wider_order(self) -> u8 {
        Cell::DEEPEST_ORDER - (self.anywhere.ilog2() / 2 + 1) as u8
    }

    /// Visits disjoint windows that hold the key of every position within reach of `key`.
    #[inline]
    pub(crate) fn windows(
        self,
        key: Key,
        mut visit: impl FnMut(Window) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        match self.around(Window { low: key, high: key }) {
            Some(window) => visit(window),
            None => self.windows_across_faces(key).into_iter().try_for_each(visit),
        }
    }

    /// A window that holds every key within reach of `inner`, unless it would leave the face.
    #[inline]
    pub(crate) fn around(self, inner: Window) -> Option<Window> {
        let narrow = widened(inner, self.in_belt).filter(|&window| is_in_belt(window));
        narrow.or_else(|| widened(inner, self.anywhere))
    }

    /// Coordinates turn at the edge of a face, so there whole neighbouring cells stand in.
    #[cold]
    fn windows_across_faces(self, key: Key) -> Vec<Window> {
        let cell = Cell::containing(key, self.deepest_wider_order());
        cell.with_neighbours().map(Window::from).collect()
    }
}

/// `inner` with `half_width` more on every side, unless that leaves the face.
#[inline]
fn widened(Window { low, high }: Window, half_width: Key) -> Option<Window> {
    let (face, across, along) = (low & !(X | Y), half_width, half_width << 1);
    // Filling the other coordinate's bits with ones lets a carry run through them.
    let (high_x, high_y) =
        ((high | !X).wrapping_add(across) & X, (high | !Y).wrapping_add(along) & Y);
    let (low_x, low_y) = ((low & X).wrapping_sub(across) & X, (low & Y).wrapping_sub(along) & Y);
    let wrapped = (low_x > low & X) | (low_y > low & Y) | (high_x < high & X) | (high_y < high & Y);
    (!wrapped).then_some(Window { low: face | low_x | low_y, high: face | high_x | high_y })
}

/// The belt is the four equatorial faces, and the half of each polar face below `x + y = 1`
/// in the north and above it in the south.
#[inline]
fn is_in_belt(window: Window) -> bool {
    let against_diagonal = |key: Key| (key & X).cmp(&(!(key >> 1) & X));
    match Cell::containing(window.low, 0).index() {
        0..4 => against_diagonal(window.high).is_lt(),
        4..8 => true,
        _ => against_diagonal(window.low).is_gt(),
    }
}

/// Moves bit `n` of `value` to bit `2n`.
#[inline]
pub(crate) fn spread(value: u32) -> Key {
    [16, 8, 4, 2, 1]
        .into_iter()
        .fold(Key::from(value), |bits, by| (bits | bits << by) & (Key::MAX / ((1 << by) + 1)))
}
