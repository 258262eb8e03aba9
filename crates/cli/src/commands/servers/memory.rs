//! Watching a server's memory, and deciding when what it has freed goes back to the system.
//!
//! Each page that goes back costs a fault when it is used again, and on a virtual machine those were an
//! eighth of a node's time. See journal/1050-keeping-freed-memory.md.

use std::ffi::c_long;
use std::thread;
use std::time::{Duration, Instant};

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_arena_purge_mult};
use skyweave_store::budget;

/// Between looks at the memory, and between returns of freed memory while it is tight.
const TIME_BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const TIME_BETWEEN_RETURNS: Duration = Duration::from_millis(20);

/// Asking the kernel is much of what an idle server does. So one that has memory to spare, and holds
/// about as much as it did, asks less often.
const TIME_BETWEEN_CALM_LOOKS: Duration = Duration::from_secs(1);
const CALM_CHANGE_BYTES: usize = 16 << 20;

/// Left to itself, the allocator gives back only whole huge pages, of 2 MiB. One small thing that is
/// still in use then keeps a whole page resident, and on a busy gateway that came to two gigabytes.
const LEAST_RETURNED_KIB: c_long = 64;

/// The allocator gives back all that is free this many times its `purge_delay` apart, which is a second.
const DELAYS_BETWEEN_PURGES: c_long = 60;

/// More than this is not what the usual visits reuse, but what is left of some large job. It goes back sooner.
const MOST_KEPT_BYTES: usize = 512 << 20;
const TIME_MORE_IS_KEPT: Duration = Duration::from_secs(4);

fn tune_allocator() {
    mimalloc::option_set(mi_option_arena_purge_min_size, LEAST_RETURNED_KIB);
    mimalloc::option_set(mi_option_arena_purge_mult, DELAYS_BETWEEN_PURGES);
}

fn is_return_due(uncounted_bytes: usize, since_the_last: Duration) -> bool {
    uncounted_bytes > MOST_KEPT_BYTES && since_the_last >= TIME_MORE_IS_KEPT
}

/// Keeps the budget within what the machine has left, and gives freed memory back at once while it is
/// tight. In a few seconds, a busy server frees over a gigabyte.
pub(super) fn keep_watching() {
    tune_allocator();
    let mut last_look: Option<(Instant, usize)> = None;
    let mut last_return = Instant::now();
    loop {
        let is_due = is_return_due(budget::uncounted_bytes(), last_return.elapsed());
        if budget::is_tight() || is_due {
            mimalloc::collect(true);
            (last_look, last_return) = (None, Instant::now());
        }
        let held = budget::held_bytes();
        let is_calm = last_look.is_some_and(|(at, then)| {
            at.elapsed() < TIME_BETWEEN_CALM_LOOKS && held.abs_diff(then) < CALM_CHANGE_BYTES
        });
        if budget::is_tight() || !is_calm {
            budget::look_at_the_machine();
            last_look = Some((Instant::now(), held));
        }
        if budget::is_tight() {
            thread::sleep(TIME_BETWEEN_RETURNS);
        } else {
            thread::sleep(TIME_BETWEEN_LOOKS);
            budget::sleep_until_growth(TIME_BETWEEN_CALM_LOOKS - TIME_BETWEEN_LOOKS);
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: crate::Allocator = crate::ALLOCATOR;

    #[test]
    fn only_a_little_freed_memory_is_kept_for_long() {
        let is_due = |mib: usize, seconds| is_return_due(mib << 20, Duration::from_secs(seconds));
        assert_eq!([is_due(300, 50), is_due(600, 1), is_due(600, 4)], [false, false, true]);
    }

    #[test]
    fn one_array_that_is_in_use_does_not_keep_its_whole_huge_page() {
        tune_allocator();
        let arrays = Vec::from_iter((0..2048).map(|_| vec![1_u8; 64 << 10]));
        let addresses = Vec::from_iter(arrays.iter().map(|array| array.as_ptr().addr()));
        let _in_use = Vec::from_iter(arrays.into_iter().step_by(32));
        mimalloc::collect(true);
        let pages = std::fs::File::open("/proc/self/pagemap").unwrap();
        let is_resident = |address: &&usize| {
            let (mut entry, page) = ([0; 8], *address / 4096);
            pages.read_exact_at(&mut entry, 8 * page as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        let resident = addresses.iter().filter(is_resident).count();
        assert!(resident < addresses.len() / 2, "{resident}");
    }
}
