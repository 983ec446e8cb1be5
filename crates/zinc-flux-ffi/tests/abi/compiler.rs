//! Compiles C and C++ programs against the libraries that cargo built beside the running binary.

use std::env::consts::{DLL_PREFIX, DLL_SUFFIX};
use std::path::{Path, PathBuf};
use std::process::Command;

#[derive(Clone, Copy, Debug)]
pub enum Linkage {
    Static,
    Shared,
}

/// Runs `command`, requires its success and returns its standard output.
pub fn run_command(command: &mut Command) -> String {
    let output =
        (command.output()).unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(
        output.status.success(),
        "{command:?}: {}\n{stdout}{stderr}",
        output.status
    );
    stdout
}

/// Compiles `source`, which is relative to the crate, with `$CC` or `$CXX`.
pub fn compile_program(source: &str, linkage: Linkage) -> PathBuf {
    let (variable, default_compiler, standard) = match source.ends_with(".c") {
        true => ("CC", "cc", "-std=c11"),
        false => ("CXX", "c++", "-std=c++20"),
    };
    let library_name = match linkage {
        Linkage::Static => "libzinc_flux_ffi.a".to_owned(),
        Linkage::Shared => format!("{DLL_PREFIX}zinc_flux_ffi{DLL_SUFFIX}"),
    };
    let library = std::env::current_exe()
        .unwrap()
        .with_file_name(library_name);
    let program_name = format!("{}-{linkage:?}", source.replace(['/', '.'], "-"));
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join(program_name);
    run_command(
        Command::new(std::env::var_os(variable).unwrap_or(default_compiler.into()))
            .current_dir(env!("CARGO_MANIFEST_DIR"))
            .args([standard, "-O3", "-Wall", "-Wextra", "-Wpedantic"])
            .args(["-Iinclude", "-Iexamples/cpp", source])
            .arg(library)
            .args(["-pthread", "-ldl", "-lm", "-o"])
            .arg(&program),
    );
    program
}
