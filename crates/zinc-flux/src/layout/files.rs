//! Writes files that only their owner can read, durably.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::LayoutError;
use crate::ConfigError;

#[cfg(unix)]
const DIRECTORY_MODE: u32 = 0o700;

/// Creates `parent/name` with the contents of `write_files`, which returns the paths to sync.
pub(super) fn create_directory_atomically(
    parent: &Path,
    name: impl AsRef<Path>,
    write_files: impl FnOnce(&Path) -> Result<Vec<PathBuf>, LayoutError>,
) -> Result<(), LayoutError> {
    let path = parent.join(name);
    if path.exists() {
        return Err(LayoutError::AlreadyExists(path));
    }
    annotate_error(parent, fs::create_dir_all(parent))?;
    let mut builder = tempfile::Builder::new();
    #[cfg(unix)]
    builder.permissions(std::os::unix::fs::PermissionsExt::from_mode(DIRECTORY_MODE));
    let staging_directory = annotate_error(parent, builder.tempdir_in(parent))?;
    write_files(staging_directory.path())?
        .iter()
        .try_for_each(|path| sync_path(path))?;
    annotate_error(&path, fs::rename(staging_directory.path(), &path))?;
    sync_path(parent)
}

/// Creates `directory` and `files` in it, and returns the paths to sync.
pub(super) fn write_private_files(
    directory: &Path,
    files: &[(&str, &str)],
) -> Result<Vec<PathBuf>, LayoutError> {
    let mut builder = fs::DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, DIRECTORY_MODE);
    annotate_error(directory, builder.recursive(true).create(directory))?;
    let mut options = File::options();
    options.write(true).create_new(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let mut paths = vec![directory.to_owned()];
    for (name, contents) in files {
        let path = directory.join(name);
        annotate_error(
            &path,
            options
                .open(&path)
                .and_then(|mut file| file.write_all(contents.as_bytes())),
        )?;
        paths.push(path);
    }
    Ok(paths)
}

pub(super) fn read_text_file(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|cause| ConfigError::Read {
        path: path.to_owned(),
        cause,
    })
}

pub(super) fn sync_path(path: &Path) -> Result<(), LayoutError> {
    // Other systems cannot sync through a read-only handle.
    if cfg!(unix) {
        annotate_error(path, File::open(path).and_then(|file| file.sync_all()))?;
    }
    Ok(())
}

pub(super) fn annotate_error<T>(path: &Path, result: io::Result<T>) -> Result<T, LayoutError> {
    result.map_err(|cause| LayoutError::Write {
        path: path.to_owned(),
        cause,
    })
}
