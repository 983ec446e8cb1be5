//! Temporary files beside an output file.
//!
//! Invariant: after [`delete_files_on_signal`], SIGHUP, SIGINT and SIGTERM leave none of them behind.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::{fs, io, mem, ptr, thread};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tempfile::NamedTempFile;

/// The path of every temporary file so far, oldest first. A name is random and never reused.
static PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    let mut paths = PATHS.lock().unwrap_or_else(PoisonError::into_inner);
    let file = NamedTempFile::new_in(directory)?;
    paths.push(file.path().to_owned());
    Ok(file)
}

/// Returns whether the parent has set `signal` to be ignored, as `nohup` and a script's `&` do.
fn is_signal_ignored(signal: libc::c_int) -> bool {
    // SAFETY: zeroes are a valid `sigaction`, and a call without a new action only writes to it.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Starts a thread that deletes the temporary files before it lets a signal end the process.
pub fn delete_files_on_signal() -> io::Result<()> {
    let signals = [SIGHUP, SIGINT, SIGTERM].into_iter();
    let mut signals = Signals::new(signals.filter(|&signal| !is_signal_ignored(signal)))?;
    let handle_signal = move || {
        let signal = signals.forever().next();
        let paths = PATHS.lock().unwrap_or_else(PoisonError::into_inner);
        // A newer file may be about to replace an older one.
        for path in paths.iter().rev() {
            // It fails if the file has been renamed or deleted.
            let _ = fs::remove_file(path);
        }
        signal.map(emulate_default_handler)
    };
    thread::Builder::new().spawn(handle_signal).map(drop)
}
