//! Threads that nobody waits for.
//!
//! Dropping a thread's handle detaches it. glibc's `pthread_detach` lets go of the thread and then
//! reads its record, which lies on its stack. If the thread ends in between, that stack may have been
//! unmapped, and the whole process dies. So no thread that might be ending is ever detached.

use std::io;
use std::mem::ManuallyDrop;
use std::sync::mpsc::channel;
use std::thread::Builder;

/// Does `work` on a new thread called `name`, which does not begin until it has been detached.
pub fn spawn_detached(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (_until_detached, detached) = channel::<()>();
    let thread = Builder::new().name(name.into()).spawn(move || {
        let _ = detached.recv();
        work();
    });
    thread.map(drop)
}

/// Drops something that joins its threads when it is dropped, such as a runtime, and does not wait
/// for that. If no thread can be started, it is leaked.
pub fn wind_up(threads: impl Send + 'static) {
    let threads = ManuallyDrop::new(threads);
    let _ = spawn_detached("winding-up", || drop(ManuallyDrop::into_inner(threads)));
}
